// Lets a Fortran model write, makes a checkpoint, and ends without flushing anything.
#include <landfall/landfall.h>
#include <stddef.h>
#include <stdlib.h>

void write_history(void);
void write_within_line(void);
void silence(void);

// libgfortran's own OPEN takes two of its locks in both orders.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
const char* __tsan_default_suppressions(void) {
  return "deadlock:_gfortrani_find_file\ndeadlock:stripped_buffering_driver";
}

int main(int argc, char** argv) {
  (void)argv;
  lf_job* job = NULL;
  if (lf_join(&job) != LF_OK) return 1;
  write_history();
  if (argc > 1) write_within_line();
  if (argc > 2) silence();
  _Exit(lf_checkpoint(job, 1, NULL, 0) != LF_OK || lf_leave(job) != LF_OK);
}
