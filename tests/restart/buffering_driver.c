// Lets a Fortran model write, and makes a checkpoint.
#include <landfall/landfall.h>
#include <stddef.h>

void write_history(void);

int main(void) {
  lf_job* job = NULL;
  if (lf_join(&job) != LF_OK) return 1;
  write_history();
  return lf_checkpoint(job, 1, NULL, 0) != LF_OK || lf_leave(job) != LF_OK;
}
