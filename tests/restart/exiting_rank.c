/* Runs the jobs "first" and "second" in turn, and writes its results as it exits.

     exiting_rank HOW

   HOW is the way in which the last rank ends after the first job, if the file "fault" exists. The
   second job runs only if HOW begins with "between", and the first is then skipped once done.
   With "unheard", some rank dies between its last vote and its word to the launcher. */

#include <landfall/landfall.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

static const char* fault = "";
static bool dies_unheard = false;

static bool is(const char* how) { return strcmp(fault, how) == 0; }

static void die_if(const char* how) {
  if (is(how)) raise(SIGKILL);
}

static void handle_exit(void) {
  die_if("handler");
  if (is("status")) _exit(3);
}

/* ISO C leaves this name to programs, so the library must not call it. */
__attribute__((visibility("default"))) void own_on_exit(void) __asm__("on_exit");
void own_on_exit(void) { abort(); }

__attribute__((destructor)) static void destroy(void) { die_if("destructor"); }

static ssize_t write_results(void* cookie, const char* bytes, size_t count) {
  (void)cookie;
  die_if("flush");
  return write(STDOUT_FILENO, bytes, count);
}

/* The launcher first hears of a successful leave through this call. */
/* NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's are reserved. */
__attribute__((visibility("default"))) ssize_t send(int fd, const void* bytes, size_t count,
                                                    int flags) {
  if (dies_unheard && memmem(bytes, count, "left", strlen("left")) != NULL) raise(SIGKILL);
  return sendto(fd, bytes, count, flags, NULL, 0);
}

static void require(int error) {
  if (error == 0) return;
  puts(lf_last_error()->message);
  exit(1);
}

/* Returns whether this is the last rank. */
static bool run(const char* name) {
  lf_job* job = NULL;
  uint64_t step = 0;
  const lf_array state = {&step, sizeof step};
  require(lf_join(&job));
  const bool is_last = lf_rank(job) == lf_size(job) - 1;
  require(lf_set_name(job, name));
  require(lf_restore(job, &step, &state, 1, NULL));
  die_if("between_restored");
  printf("%s goes on from %d\n", name, (int)step);
  require(lf_checkpoint(job, ++step, &state, 1));
  require(lf_leave(job));
  return is_last;
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  atexit(handle_exit);
  dies_unheard = strcmp(argv[1], "unheard") == 0 && rename("fault", "done") == 0;
  const bool has_second = strncmp(argv[1], "between", strlen("between")) == 0;
  const bool skips = has_second && access("done", F_OK) == 0;
  if (!skips && run("first") && rename("fault", "done") == 0) fault = argv[1];
  die_if("main");
  die_if("between");
  if (is("between_error")) return 3;
  if (is("_exit")) _exit(0);
  if (is("exec")) execlp("true", "true", NULL);
  if (has_second) run("second");
  fputs("results\n", fopencookie(NULL, "w", (cookie_io_functions_t){.write = write_results}));
  return 0;
}
