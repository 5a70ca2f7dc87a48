#include "cases.h"

static void count_call(void* calls) { ++*(uint64_t*)calls; }

static void start_transfers(lf_job* job, int left, int right) {
  enum { kCount = 5000 };
  int* box = lf_allocate(job, 2 * kCount, sizeof *box);
  int* mine = lf_allocate_private(job, kCount, sizeof *mine);
  uint64_t* signal = lf_allocate(job, 1, sizeof *signal);
  const size_t bytes = kCount * sizeof *box;
  for (int i = 0; i < kCount; ++i) mine[i] = lf_rank(job) + i;

  lf_transfer transfer = 0;
  OK(lf_start_put(job, box, mine, bytes, right, NULL));
  OK(lf_start_put_signal(job, box + kCount, mine, bytes, signal, 1, LF_SIGNAL_ADD, right, NULL));
  OK(lf_wait_until(job, signal, LF_EQUAL, 1, NULL));
  for (int i = 0; i < 2 * kCount; ++i) CHECK(box[i] == left + i % kCount);
  OK(lf_barrier(lf_world(job)));

  OK(lf_start_get(job, mine, box + 1, bytes, right, &transfer));
  for (bool done = false; !done;) OK(lf_transfer_test(job, transfer, &done));
  for (int i = 0; i < kCount; ++i) CHECK(mine[i] == lf_rank(job) + (i + 1) % kCount);
  OK(lf_transfer_wait(job, transfer));
  CHECK(lf_transfer_wait(job, UINT64_MAX) == LF_INVALID_ARGUMENT);
}

void test_put_and_get(lf_job* job) {
  const int rank = lf_rank(job);
  const int right = (rank + 1) % kRanks;
  const int left = (rank + kRanks - 1) % kRanks;
  int* cells = lf_allocate(job, 2, sizeof *cells);
  uint64_t* signal = lf_allocate(job, 1, sizeof *signal);
  const int overwritten = -1;
  const int second = rank + 10;

  /* Rank 1 waits for rank 0's signal, and rank 0 for rank 1's hook. */
  uint64_t* calls = lf_allocate(job, 1, sizeof *calls);
  OK(lf_while_waiting(job, count_call, calls));
  for (uint64_t theirs = 0; rank == 0 && theirs == 0;)
    OK(lf_get(job, &theirs, calls, sizeof theirs, 1));

  OK(lf_put(job, &cells[0], &overwritten, sizeof rank, right));
  OK(lf_fence(job, right));
  OK(lf_put(job, &cells[0], &rank, sizeof rank, right));
  OK(lf_put_signal(job, &cells[1], &second, sizeof second, signal, 5, LF_SIGNAL_SET, right));
  OK(lf_fence_all(job));
  OK(lf_put_signal(job, &cells[1], &second, sizeof second, signal, 2, LF_SIGNAL_ADD, right));
  uint64_t seen = 0;
  OK(lf_wait_until(job, signal, LF_GREATER, 5, &seen));
  CHECK(seen == 7 && cells[0] == left && cells[1] == left + 10);
  CHECK(rank != 1 || *calls > 0);
  OK(lf_while_waiting(job, NULL, NULL));

  int fetched[2];
  OK(lf_flush(job, right));
  OK(lf_get(job, fetched, cells, sizeof fetched, right));
  CHECK(fetched[0] == rank && fetched[1] == second);
  OK(lf_flush_all(job));
  start_transfers(job, left, right);
}

void test_atomics(lf_job* job) {
  const int right = (lf_rank(job) + 1) % kRanks;
  int32_t* narrow = lf_allocate(job, 2, sizeof *narrow);
  int64_t* wide = lf_allocate(job, 2, sizeof *wide);
  const int64_t large = INT64_C(1) << 40;

  for (int target = 0; target < kRanks; ++target) {
    OK(lf_atomic_add_i32(job, narrow, -1, target, NULL));
    OK(lf_atomic_add_i64(job, wide, large, target, NULL));
  }
  int32_t old32 = 0;
  int64_t old64 = 0;
  OK(lf_wait_until_i32(job, narrow, LF_AT_MOST, -kRanks, &old32));
  OK(lf_wait_until_i64(job, wide, LF_EQUAL, kRanks * large, NULL));
  CHECK(old32 == -kRanks && narrow[1] == 0);
  OK(lf_barrier(lf_world(job)));

  OK(lf_atomic_swap_i32(job, narrow, -7, right, &old32));
  CHECK(old32 == -kRanks);
  OK(lf_atomic_compare_swap_i32(job, narrow, 0, 1, right, &old32));
  OK(lf_atomic_compare_swap_i32(job, narrow, -7, 2, right, &old32));
  CHECK(old32 == -7);
  OK(lf_atomic_swap_i64(job, wide, -large, right, &old64));
  CHECK(old64 == kRanks * large);
  OK(lf_atomic_compare_swap_i64(job, wide, -large, 3, right, NULL));
  OK(lf_fence(job, right));
  OK(lf_atomic_add_i64(job, wide, 1, right, &old64));
  CHECK(old64 == 3);
  OK(lf_barrier(lf_world(job)));
  CHECK(narrow[0] == 2 && wide[0] == 4);
}
