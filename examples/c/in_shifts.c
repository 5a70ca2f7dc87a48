/* A model that takes 40 of its 100 steps in each run, and goes on from the disk in the next:
 *
 *   landfall run --nodes 2 --checkpoint-dir saved -- ./in_shifts
 */
#include <landfall/landfall.h>
#include <stdio.h>
#include <stdlib.h>

enum { STEPS = 100, SHIFT = 40 };

static void check(lf_status status) {
  if (status == LF_OK) return;
  fprintf(stderr, "in_shifts: %s\n", lf_last_error()->message);
  exit(1);
}

int main(void) {
  lf_job* job = NULL;
  check(lf_join(&job));
  if (getenv("LANDFALL_JOB") == NULL) check(lf_set_name(job, "in_shifts"));
  double sum = 0;
  const lf_array state[] = {{&sum, sizeof sum}};
  uint64_t step = 0;
  check(lf_restore(job, &step, state, 1, NULL));
  bool stops = false;
  for (const uint64_t last = step + SHIFT; step < last && step < STEPS && !stops;) {
    sum += (double)++step;
    check(lf_should_stop(job, &stops, 60));
    if (stops || step % 10 == 0) check(lf_checkpoint(job, step, state, 1));
  }
  if (step < STEPS) check(lf_mark_unfinished(job));

  bool is_safe = false;
  uint64_t on_disk = 0;
  check(lf_wait_for_disk(job, &is_safe));
  check(lf_step_on_disk(job, &on_disk, NULL));
  if (lf_rank(job) == 0) printf("the sum is %.0f, and the disk has step %d\n", sum, (int)on_disk);
  check(lf_leave(job));
  return is_safe ? 0 : 1;
}
