/* The parts of dropping_rank.f90 that need C. */

#include <errno.h>
#include <fcntl.h>
#include <stdbool.h>
#include <stddef.h>
#include <sys/stat.h>
#include <unistd.h>

static _Thread_local bool is_fstat_failing;

void fail_fstat(bool fails) { is_fstat_failing = fails; }

/* GlusterFS gives it the error of a write. */
int fstat(int fd, struct stat* buf) {
  if (!is_fstat_failing) return fstatat(fd, "", buf, AT_EMPTY_PATH);
  errno = ENOSPC;
  return -1;
}

static ssize_t (*volatile sink)(int, const void*, size_t) = write;

void clear_sink(void) { sink = NULL; }

bool has_sink(void) { return sink != NULL; }
