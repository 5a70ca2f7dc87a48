// In the first attempt, rank 0 takes a checkpoint, buffers "old" for the file `series`, and does as
// its argument says: die, compute or wait. In the next it appends "new". With "forget", it
// checkpoints beside that file.

#include <landfall/landfall.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void check(lf_status status) {
  if (status != LF_OK) exit(1);
}

static void linger(lf_job* job, const char* how) {
  if (lf_rank(job) == 0) {
    FILE* series = fopen("series", "a");
    fputs("old\n", series);
    fclose(fopen("ready", "w"));
    if (strcmp(how, "die") == 0) {
      for (int line = 0; line < 100000; ++line) puts("a whole line");
      raise(SIGKILL);
    }
    for (; strcmp(how, "compute") == 0; usleep(10000)) {
      fputs("old\n", series);
      fflush(series);
    }
  }
  for (;; usleep(10000)) check(lf_barrier(lf_world(job)));
}

int main(int count, char** words) {
  lf_job* job = NULL;
  uint64_t step = 0;
  const lf_array state = {&count, sizeof count};
  check(lf_join(&job));
  check(lf_restore(job, &step, &state, 1, NULL));
  if (strcmp(words[1], "forget") == 0) fopen("series", "a");
  if (step == 0) {
    check(lf_checkpoint(job, 1, &state, 1));
    linger(job, words[1]);
  }
  if (lf_rank(job) == 0) {
    FILE* series = fopen("series", "a");
    fputs("new\n", series);
    fclose(series);
    puts("restored");
    fflush(stdout);
  }
  while (access("go", F_OK) != 0) usleep(10000);
  check(lf_leave(job));
}
