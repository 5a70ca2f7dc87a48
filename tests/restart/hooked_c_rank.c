// As hooked_rank.cpp. In checkpoint 2, rank 1's hook fails if the argument is "fail". All leave the
// job there if it is "leave".
#include <landfall/landfall.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

static lf_job* job;
static uint64_t step;

static int hook(void* how) {
  printf("hook %d\n", (int)step);
  if (step == 2 && strcmp(how, "leave") == 0) return lf_leave(job) == LF_OK ? 3 : 4;
  return step == 2 && lf_rank(job) == 1 && strcmp(how, "fail") == 0 ? -7 : 0;
}

int main(int count, char** arguments) {
  if (count != 2 || lf_join(&job) != LF_OK || lf_restore(job, &step, NULL, 0, NULL) != LF_OK)
    return 1;
  if (step != 0) return lf_leave(job) != LF_OK;
  uint64_t removed = 0;
  if (lf_before_checkpoint(job, NULL, NULL, NULL) != LF_INVALID_ARGUMENT ||
      lf_before_checkpoint(job, hook, arguments[1], &removed) != LF_OK ||
      lf_before_checkpoint(job, hook, arguments[1], NULL) != LF_OK ||
      lf_remove_hook(job, removed) != LF_OK || lf_remove_hook(job, removed) != LF_INVALID_ARGUMENT)
    return 1;
  for (step = 1; step <= 2; ++step) {
    const lf_status status = lf_checkpoint(job, step, NULL, 0);
    if (status == LF_OK) continue;
    printf("checkpoint %d: %s\n", (int)step, lf_status_name(status));
    return strcmp(arguments[1], "leave") != 0;
  }
  lf_barrier(lf_world(job));
  return raise(SIGKILL);
}
