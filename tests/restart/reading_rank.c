/* Reads a number from its standard input, "before" or "after" it joins, or "never". Then it
   restores, and saves that number. With "sum" it adds up all its input, after the restore. */

#define _POSIX_C_SOURCE 200809L /* NOLINT: the name that the C library asks for. */

#include <landfall/landfall.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static void check(lf_status status) {
  if (status == LF_OK) return;
  printf("%s: %s\n", status == LF_MISMATCH ? "mismatch" : "error", lf_last_error()->message);
  exit(1);
}

static long read_number(void) {
  char line[32];
  return fgets(line, sizeof line, stdin) != NULL ? strtol(line, NULL, 10) : 0;
}

int main(int argc, char** argv) {
  const char* when = argv[argc - 1];
  /* A launcher on a crowded machine may be late with it. */
  if (getenv("AWAIT_INPUT") != NULL) poll(&(struct pollfd){0, POLLIN, 0}, 1, -1);
  long number = strcmp(when, "before") == 0 ? read_number() : 0;
  const char* folder = getenv("OWN_FOLDER");
  if (folder != NULL) setenv("LANDFALL_CHECKPOINT_DIR", folder, 1);
  lf_job* job = NULL;
  check(lf_join(&job));
  puts("joined");
  fflush(stdout);
  if (strcmp(when, "after") == 0) number = read_number();
  long saved = -1;
  uint64_t step = 0;
  check(lf_restore(job, &step, &(lf_array){&saved, sizeof saved}, 1, NULL));
  if (strcmp(when, "sum") == 0 && getenv("SKIP") == NULL) {
    while (!feof(stdin)) number += read_number();
  }
  printf("read %ld, restored %ld\n", number, saved);
  check(lf_checkpoint(job, step + 1, &(lf_array){&number, sizeof number}, 1));
  check(lf_mark_unfinished(job));
  check(lf_leave(job));
  return 0;
}
