/* Restores a field with margins, checks it, and saves the next step. Prints both. */
#include <landfall/landfall.h>
#include <stdio.h>
#include <stdlib.h>

enum { NY = 5, NX = 11, NZ = 3 };

static void check(lf_status status) {
  if (status == LF_OK) return;
  fprintf(stderr, "%s\n", lf_last_error()->message);
  exit(1);
}

static double u[NZ * (NY + 2) * (NX + 2)];

/* Counts the elements that are not those of `step`, and makes them so. Beyond the grid they are 0.
 */
static int fill(const int64_t* first, const int64_t* count, uint64_t step) {
  int changed = 0;
  double* next = u;
  for (int64_t z = 0; z < NZ; ++z) {
    for (int64_t y = -1; y <= count[0]; ++y) {
      for (int64_t x = -1; x <= count[1]; ++x, ++next) {
        const bool is_in_grid =
            first[0] + y >= 0 && first[0] + y < NY && first[1] + x >= 0 && first[1] + x < NX;
        const int64_t cell = (z * NY + first[0] + y) * NX + first[1] + x + 1;
        const double value = is_in_grid ? (double)step * (double)cell : 0;
        changed += *next != value;
        *next = value;
      }
    }
  }
  return changed;
}

int main(void) {
  lf_job* job = NULL;
  lf_decomposition* grid = NULL;
  int64_t first[2];
  int64_t count[2];
  check(lf_join(&job));
  check(lf_decompose_evenly(lf_world(job), 2, (const int64_t[]){NY, NX}, NULL, &grid));
  check(lf_decomposition_box(grid, lf_rank(job), first, count));
  double time = 0;
  const size_t bytes = sizeof u[0] * NZ * (size_t)((count[0] + 2) * (count[1] + 2));
  const lf_named_array state[] = {
      {.name = "u",
       .decomposition = grid,
       .array = {u, bytes, sizeof u[0], "f64", .margins = {1, 1}, .layers = NZ}},
      {.name = "time", .array = {.data = &time, .bytes = sizeof time, .tag = "f64"}}};
  uint64_t step = 0;
  check(lf_restore_named(job, &step, state, 2, NULL));
  const bool is_whole = fill(first, count, step) == 0 && time == (double)step;
  printf("restored %d %s\n", (int)step, is_whole ? "whole" : "WRONG");
  fill(first, count, ++step);
  time = (double)step;
  check(lf_checkpoint_named(job, step, state, 2));
  check(lf_mark_unfinished(job));
  check(lf_leave(job));
}
