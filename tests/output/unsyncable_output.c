/* Preloaded, it fails each sync of the standard output. */

#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

/* NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name) */
int fdatasync(int fd) {
  if (fd != STDOUT_FILENO) return (int)syscall(SYS_fdatasync, fd);
  errno = EIO;
  return -1;
}
