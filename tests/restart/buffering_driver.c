// Lets a Fortran model print, makes a checkpoint, and ends without flushing anything.
#include <landfall/landfall.h>
#include <stddef.h>
#include <stdlib.h>

void print_line(void);

int main(void) {
  lf_job* job = NULL;
  if (lf_join(&job) != LF_OK) return 1;
  print_line();
  _Exit(lf_checkpoint(job, 1, NULL, 0) != LF_OK || lf_leave(job) != LF_OK);
}
