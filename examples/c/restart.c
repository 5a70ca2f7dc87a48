/* A model that outlives the crash of a rank, which it stages itself on the first attempt:
 *
 *   landfall run --nodes 3 --ranks-per-node 2 --max-restarts 1 -- ./restart
 */
#include <landfall/landfall.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { CELLS = 1000, STEPS = 100 };

static void check(lf_status status) {
  if (status == LF_OK) return;
  fprintf(stderr, "restart: %s\n", lf_last_error()->message);
  exit(1);
}

int main(void) {
  lf_job* job = NULL;
  check(lf_join(&job));
  if (getenv("LANDFALL_JOB") == NULL) check(lf_set_name(job, "restart"));
  const char* restarts = getenv("LANDFALL_RESTARTS");
  const bool crashes = lf_rank(job) == 1 && restarts != NULL && strcmp(restarts, "0") == 0;

  static double field[CELLS];
  double time = 0;
  const lf_array state[] = {{field, sizeof field}, {&time, sizeof time}};
  uint64_t step = 0;
  check(lf_restore(job, &step, state, 2, NULL));
  const uint64_t first = step;
  while (step < STEPS) {
    time += 0.5;
    for (int cell = 0; cell < CELLS; ++cell) field[cell] += time + lf_rank(job);
    check(lf_barrier(lf_world(job)));
    if (++step % 10 == 0) check(lf_checkpoint(job, step, state, 2));
    if (step == 55 && crashes) raise(SIGKILL);
  }
  printf("rank %d resumed after step %d and ended with %.0f\n", lf_rank(job), (int)first,
         field[CELLS - 1]);
  check(lf_leave(job));
  return 0;
}
