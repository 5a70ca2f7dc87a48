#include <stdlib.h>
#include <string.h>

#include "cases.h"

#define REJECTED(call, words) FAILS(call, LF_INVALID_ARGUMENT, words)

void test_misuse(lf_job* job) {
  lf_team* world = lf_world(job);
  int* heap = lf_allocate(job, kRanks, sizeof *heap);
  int stack[kRanks] = {0};
  const uint64_t huge[kRanks] = {UINT64_MAX, 2};
  const lf_layout none = {NULL, NULL};
  lf_plan* plan = NULL;

  REJECTED(lf_join(NULL), "job is null");
  REJECTED(lf_leave(NULL), "job is null");
  REJECTED(lf_barrier(lf_world(NULL)), "team is null");
  REJECTED(lf_plan_start(NULL), "plan is null");
  REJECTED(lf_run(world, NULL), "exchange is null");
  REJECTED(lf_alltoall(world, NULL, heap, 4), "`send` is null");
  REJECTED(lf_alltoall(world, NULL, NULL, 4), "`send` is null");
  REJECTED(lf_allreduce(world, NULL, 1, LF_I8, LF_SUM), "`values` is null");
  REJECTED(lf_put(job, heap, NULL, 4, 0), "`source` is null");
  REJECTED(lf_alltoall(world, stack, heap, SIZE_MAX), "overflows");
  REJECTED(lf_allreduce_array(world, heap, 4, (lf_shape){.dimensions = 1}, LF_I32, LF_SUM),
           "extents");
  REJECTED(lf_alltoallv(world, stack, none, heap, none, 4), "counts is null");
  REJECTED(lf_allgatherv(world, stack, 1, heap, (lf_layout){huge, NULL}, 4), "overflows");
  REJECTED(lf_broadcast(world, stack, sizeof stack, kRanks), "root");
  REJECTED(lf_allreduce(world, stack, 1, LF_SUM, LF_SUM), "type is 300");
  REJECTED(lf_plan_alltoall(world, NULL, heap, 4, &plan), "send");
  REJECTED(lf_put(job, stack, heap, 4, 0), "destination");
  REJECTED(lf_put(job, heap, stack, 4, kRanks), "target");
  REJECTED(lf_wait_until_i32(job, heap, LF_SIGNAL_SET, 0, NULL), "compare");
  REJECTED(lf_free(job, heap + 1), "memory");
  REJECTED(lf_team_free(world), "world");
  CHECK(plan == NULL && lf_rank(NULL) == -1 && lf_team_size(NULL) == -1);

  CHECK(lf_allocate(job, (size_t)1 << 45, 1) == NULL && last_error_is(LF_OUT_OF_MEMORY, "--heap"));
  OK(lf_alltoall(world, stack, heap, 4));

  /* It is no misuse to describe a side that only the root has. */
  stack[lf_rank(job)] = 7;
  int value = 0;
  const lf_exchange scatter = {.pattern = LF_PATTERN_SCATTER,
                               .send = lf_rank(job) == 0 ? stack : NULL,
                               .send_bytes = sizeof stack,
                               .receive = &value,
                               .receive_bytes = sizeof value};
  OK(lf_run(world, &scatter));
  CHECK(value == (lf_rank(job) == 0 ? 7 : 0));
}

/* As in a program whose root alone has allocated the array, and knows its extents. */
void test_root_only_arrays(lf_job* job) {
  const int me = lf_rank(job);
  const uint64_t extents[2] = {kRanks, 1};
  const uint64_t counts[kRanks] = {1, 1, 1, 1, 1};
  const lf_shape array = {.dimensions = 2, .extents = me == 1 ? extents : NULL};
  const lf_pattern patterns[2][2] = {{LF_PATTERN_GATHER, LF_PATTERN_SCATTER},
                                     {LF_PATTERN_GATHERV, LF_PATTERN_SCATTERV}};
  for (int uneven = 0; uneven < 2; uneven++) {
    int all[kRanks] = {0};
    int mine = 10 + me;
    const lf_layout layout = {uneven ? counts : NULL, NULL};
    OK(lf_run(lf_world(job), &(lf_exchange){patterns[uneven][0], 1, &mine, sizeof mine, all,
                                            sizeof all, .receive_layout = layout,
                                            .element_bytes = sizeof mine, .receive_array = array}));
    mine = 0;
    OK(lf_run(lf_world(job), &(lf_exchange){patterns[uneven][1], 1, all, sizeof all, &mine,
                                            sizeof mine, .send_layout = layout,
                                            .element_bytes = sizeof mine, .send_array = array}));
    CHECK(mine == 10 + me);
  }
  REJECTED(lf_run(lf_world(job), &(lf_exchange){.pattern = LF_PATTERN_GATHER,
                                                .root = me,
                                                .receive_array = {.dimensions = 2}}),
           "extents");
}

void test_mismatch(lf_job* job) {
  int value = lf_rank(job);
  FAILS(lf_broadcast(lf_world(job), &value, sizeof value, lf_rank(job) == 4), LF_MISMATCH, "");
  CHECK(lf_last_error()->step > 0);
  CHECK(strcmp(lf_status_name(LF_MISMATCH), "mismatch") == 0);
  OK(lf_barrier(lf_world(job)));
}

void test_abort(lf_job* job) {
  if (lf_rank(job) == 3) lf_abort(job, "the sea froze");
  FAILS(lf_barrier(lf_world(job)), LF_RANK_ABORTED, "the sea froze");
  CHECK(lf_last_error()->rank == 3 && lf_last_error()->node == 1);
  CHECK(lf_is_agreed(lf_last_error()));
  FAILS(lf_check(job), LF_RANK_ABORTED, "the sea froze (verdict agreed)");
  lf_fail(LF_MISMATCH, lf_last_error()->message);
  CHECK(!lf_is_agreed(lf_last_error()) && !lf_is_agreed(NULL));
}

static lf_status refuse(void* reason, const void* mine, void* all, const int* bytes,
                        const int* offsets) {
  CHECK(mine != NULL && all != NULL && bytes[0] > 0 && offsets[0] == 0);
  return lf_fail(LF_STARTUP, reason);
}

void test_bad_bootstrap(lf_job* job) {
  lf_job* second = job;
  REJECTED(lf_join_with(&(lf_bootstrap){0, 2, NULL, NULL}, &second), "allgather is null");
  REJECTED(lf_join_with(&(lf_bootstrap){2, 2, refuse, NULL}, &second), "rank");
  FAILS(lf_join_with(&(lf_bootstrap){0, 2, refuse, "no line"}, &second), LF_STARTUP, "no line");
  CHECK(second == NULL);
}

static const char kLastWords[] = "a message that is too long to be kept inside a string object";

static void read_error_and_fail_again(void) {
  CHECK(strcmp(lf_last_error()->message, kLastWords) == 0);
  lf_fail(LF_MISMATCH, lf_last_error()->message + 2);
  CHECK(strcmp(lf_last_error()->message, kLastWords + 2) == 0);
}

void test_error_at_exit(lf_job* job) {
  (void)job;
  CHECK(atexit(read_error_and_fail_again) == 0);
  lf_fail(LF_INVALID_ARGUMENT, kLastWords);
}
