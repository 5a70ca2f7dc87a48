// Lets a Fortran model write, and makes a checkpoint.
#include <landfall/landfall.h>
#include <stddef.h>

void write_history(void);

// libgfortran's own OPEN takes two of its locks in both orders.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
const char* __tsan_default_suppressions(void) { return "deadlock:_gfortrani_find_file"; }

int main(void) {
  lf_job* job = NULL;
  if (lf_join(&job) != LF_OK) return 1;
  write_history();
  return lf_checkpoint(job, 1, NULL, 0) != LF_OK || lf_leave(job) != LF_OK;
}
