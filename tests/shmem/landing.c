/* Collectives next to one-sided calls on their own arrays: each reads its source after earlier
 * puts have landed, and returns nowhere before every dest is filled. */
#include <unistd.h>

#include "cases.h"

enum { kMaxPes = 8, kLong = 20000, kRounds = 6 };
static long static_source[kLong], static_dest[kLong];
static long sync_words[SHMEM_SYNC_SIZE];

/* Each call gets `value` in every element of every source, and returns what dest[0] must be. */
typedef long (*Call)(long* dest, const long* source, long value);

static long alltoall(long* dest, const long* source, long value) {
  shmem_alltoall(SHMEM_TEAM_WORLD, dest, source, kLong / kMaxPes);
  return value;
}
static long alltoalls(long* dest, const long* source, long value) {
  shmem_alltoalls(SHMEM_TEAM_WORLD, dest, source, 2, 2, kLong / kMaxPes / 2);
  return value;
}
static long fcollect(long* dest, const long* source, long value) {
  shmem_fcollect(SHMEM_TEAM_WORLD, dest, source, kLong / kMaxPes);
  return value;
}
static long collect(long* dest, const long* source, long value) {
  shmem_collect(SHMEM_TEAM_WORLD, dest, source, me + 1);
  return value;
}
static long broadcast(long* dest, const long* source, long value) {
  shmem_broadcast(SHMEM_TEAM_WORLD, dest, source, kLong, 1);
  return value;
}
static long short_sum(long* dest, const long* source, long value) {
  shmem_long_sum_to_all(dest, source, 1, 0, 0, pes, NULL, sync_words);
  return value * pes;
}
static long long_sum(long* dest, const long* source, long value) {
  shmem_sum_reduce(SHMEM_TEAM_WORLD, dest, source, kLong);
  return value * pes;
}
static long conjunction(long* dest, const long* source, long value) {
  shmem_int64_and_reduce(SHMEM_TEAM_WORLD, dest, source, kLong);
  return value;
}
static const Call kCalls[] = {alltoall,  alltoalls, fcollect, collect,
                              broadcast, short_sum, long_sum, conjunction};

/* One PE comes late, and fills everybody's source with puts just before the call. */
static void check(Call call, long* dest, long* source) {
  static long value, filling[kLong];
  for (int round = 0; round < kRounds; round++) {
    value++;
    if (me == round % pes) {
      for (int i = 0; i < kLong; i++) filling[i] = value;
      usleep(2000);
      for (int pe = 0; pe < pes; pe++) shmem_put(source, filling, kLong, pe);
    }
    const long expected = call(dest, source, value);
    EXPECT(shmem_atomic_swap(dest, -1L, right) == expected);
    shmem_barrier_all();
    EXPECT(dest[0] == -1);
    shmem_barrier_all();
  }
}

static void check_every_call(long* dest, long* source) {
  for (size_t i = 0; i < sizeof(kCalls) / sizeof(*kCalls); i++) check(kCalls[i], dest, source);
}

CASE(landing_in_statics) { check_every_call(static_dest, static_source); }

CASE(landing_in_place_in_statics) { check_every_call(static_dest, static_dest); }

/* Only one PE's source lies inside its dest. */
CASE(in_place_on_one_pe) {
  static_dest[me] = static_source[0] = me + 1;
  shmem_fcollect(SHMEM_TEAM_WORLD, static_dest, me == 1 ? &static_dest[me] : static_source, 1);
  for (int pe = 0; pe < pes; pe++) EXPECT(static_dest[pe] == pe + 1);
}

CASE(landing_in_blocks) {
  long* both = shmem_malloc(sizeof(long) * 2 * kLong);
  check_every_call(both, both + kLong);
  check_every_call(both, both);
}
