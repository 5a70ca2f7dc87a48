/* Preloaded into a machine's processes, it takes the seconds that the link "hidden" names out of
   their monotonic clock, as a suspension of the machine does. Those of "slept" go into the clock
   that counts suspensions. */

#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

/* NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's are reserved. */
int clock_gettime(clockid_t clock, struct timespec* now) {
  const int error = errno;
  char seconds[16] = "";
  const int result = (int)syscall(SYS_clock_gettime, clock, now);
  if (result != 0) return result;
  if (clock == CLOCK_MONOTONIC && readlink("hidden", seconds, sizeof seconds - 1) > 0)
    now->tv_sec -= strtol(seconds, NULL, 10);
  if (clock == CLOCK_BOOTTIME && readlink("slept", seconds, sizeof seconds - 1) > 0)
    now->tv_sec += strtol(seconds, NULL, 10);
  errno = error;
  return 0;
}
