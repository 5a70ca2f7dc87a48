/* Preloaded into a command, it kills that just before its rename number $FATAL_RENAME. */

#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

/* NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's are reserved. */
int rename(const char* from, const char* to) {
  static long count;
  const char* fatal = getenv("FATAL_RENAME");
  if (fatal != NULL && ++count == strtol(fatal, NULL, 10)) raise(SIGKILL);
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
