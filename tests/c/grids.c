#include "cases.h"

enum { kRows = 2 * kRanks, kColumns = 3 * kRanks };

static int value_at(int64_t row, int64_t column) {
  return (int)((row + kRows) % kRows * 100 + column + 1);
}

void test_grids(lf_job* job) {
  const int64_t shape[] = {kRows, kColumns};
  const int64_t top = 2 * lf_rank(job);
  lf_decomposition* rows = NULL;
  lf_decomposition* columns = NULL;
  CHECK(lf_decompose(lf_world(job), 2, shape, (int64_t[]){0, 0}, shape, &rows) == LF_MISMATCH);
  CHECK(last_error_is(LF_MISMATCH, "ranks 0 and 1 overlap") && rows == NULL);
  CHECK(lf_decompose_evenly(lf_world(job), 5, shape, NULL, &rows) == LF_INVALID_ARGUMENT);
  OK(lf_decompose(lf_world(job), 2, shape, (int64_t[]){top, 0}, (int64_t[]){2, kColumns}, &rows));
  OK(lf_decompose_evenly(lf_world(job), 2, shape, (int64_t[]){1, 0}, &columns));
  int64_t first[2];
  int64_t count[2];
  CHECK(lf_decomposition_box(columns, kRanks, first, count) == LF_INVALID_ARGUMENT);
  OK(lf_decomposition_box(columns, lf_rank(job), first, count));
  CHECK(first[0] == 0 && count[0] == kRows && first[1] == 3 * lf_rank(job) && count[1] == 3);

  int strip[4][kColumns] = {{0}};
  for (int i = 0; i < 2 * kColumns; ++i)
    strip[1 + i / kColumns][i % kColumns] = value_at(top + i / kColumns, i % kColumns);
  const lf_grid_array array = {
      .data = strip, .bytes = sizeof strip, .element_bytes = sizeof(int), .margins = {1, 0}};
  lf_halo* halo = NULL;
  OK(lf_plan_halo(rows, &array, 1, &(lf_halo_options){.widths = {1, 0}, .periodic = {true}},
                  &halo));
  OK(lf_halo_use(halo, &(lf_array){strip, sizeof strip}, 1));
  OK(lf_halo_release(halo));
  OK(lf_halo_start(halo));
  for (bool done = false; !done;) OK(lf_halo_test(halo, &done));
  for (int i = 0; i < 4 * kColumns; ++i)
    CHECK(strip[i / kColumns][i % kColumns] == value_at(top - 1 + i / kColumns, i % kColumns));
  OK(lf_halo_run(halo));
  OK(lf_halo_free(halo));

  int turned[3][kRows] = {{0}};
  const lf_grid_array destination = {.data = turned,
                                     .bytes = sizeof turned,
                                     .element_bytes = sizeof(int),
                                     .order = (int64_t[]){1, 0}};
  lf_plan* plan = NULL;
  OK(lf_plan_transpose(rows, &array, columns, &destination, &plan));
  lf_decomposition_free(rows);
  OK(lf_plan_start(plan));
  OK(lf_plan_wait(plan));
  for (int i = 0; i < 3 * kRows; ++i)
    CHECK(turned[i / kRows][i % kRows] == value_at(i % kRows, first[1] + i / kRows));
}
