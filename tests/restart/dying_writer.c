/* Preloaded, it kills the first attempt's rank halfway through its write number KILL_AT to sea.nc.
   Each write to that file adds a byte to the file "writes". */
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_watched(int descriptor) {
  struct stat own;
  struct stat watched;
  const char* const restarts = getenv("LANDFALL_RESTARTS");
  return restarts != NULL && strcmp(restarts, "0") == 0 && fstat(descriptor, &own) == 0 &&
         stat("sea.nc", &watched) == 0 && own.st_dev == watched.st_dev &&
         own.st_ino == watched.st_ino;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
ssize_t write(int descriptor, const void* data, size_t size) {
  static long writes = 0;
  if (!is_watched(descriptor)) return syscall(SYS_write, descriptor, data, size);
  const int tally = open("writes", O_WRONLY | O_CREAT | O_APPEND, 0600);
  syscall(SYS_write, tally, ".", 1);
  close(tally);
  const char* const fatal = getenv("KILL_AT");
  if (fatal == NULL || ++writes != strtol(fatal, NULL, 10))
    return syscall(SYS_write, descriptor, data, size);
  syscall(SYS_write, descriptor, data, size / 2);
  return raise(SIGKILL);
}
