// As buffering_driver.c, for a libgfortran that exports nothing. With "quiet" the model writes
// nothing, and with "flush" it flushes its unit.
#include <landfall/landfall.h>
#include <stdlib.h>
#include <string.h>

void write_series(void);
void flush_series(void);

// libgfortran's own OPEN takes two of its locks in both orders.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
const char* __tsan_default_options(void) { return "detect_deadlocks=0"; }

int main(int count, char** arguments) {
  const char* const mode = count > 1 ? arguments[1] : "";
  lf_job* job = NULL;
  if (lf_join(&job) != LF_OK) return 1;
  if (strcmp(mode, "quiet") != 0) write_series();
  if (strcmp(mode, "flush") == 0) flush_series();
  _Exit(lf_checkpoint(job, 1, NULL, 0) != LF_OK || lf_leave(job) != LF_OK);
}
