/* Preloaded into a job, it makes the disk of landfall-writer fail while one of these files exists
   in the working folder: "full", "unsyncable" and "stalled". With "lockless", locks do nothing. */

#include <errno.h>
#include <fcntl.h>
#include <stdbool.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool is(const char* fault) {
  return strcmp(program_invocation_short_name, "landfall-writer") == 0 && access(fault, F_OK) == 0;
}

static bool fails(const char* fault, int error) {
  while (is("stalled")) usleep(10000);
  const bool does = is(fault);
  errno = error;
  return does;
}

/* NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved. */
ssize_t write(int fd, const void* bytes, size_t count) {
  if (fd != STDERR_FILENO && fails("full", ENOSPC)) return -1;
  return syscall(SYS_write, fd, bytes, count);
}

int mkdir(const char* path, mode_t mode) {
  return fails("full", ENOSPC) ? -1 : mkdirat(AT_FDCWD, path, mode);
}

int fsync(int fd) { return fails("unsyncable", EIO) ? -1 : (int)syscall(SYS_fsync, fd); }

int flock(int fd, int how) { return is("lockless") ? 0 : (int)syscall(SYS_flock, fd, how); }
/* NOLINTEND(readability-inconsistent-declaration-parameter-name) */
