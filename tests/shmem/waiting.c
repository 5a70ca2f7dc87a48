/* Waits, tests and locks. */
#include "cases.h"
#include "types.h"

/* NOLINTBEGIN(bugprone-macro-parentheses): the arguments are types */
#define DEFINE_WAITS(T, N, family)                                                     \
  static void check##family##N(void) {                                                 \
    static T words[3];                                                                 \
    const T values[3] = {5, 6, 7};                                                     \
    const int only_last[3] = {1, 1, 0};                                                \
    size_t indices[3];                                                                 \
    EXPECT(!shmem##N##_test(words, SHMEM_CMP_NE, 0));                                  \
    EXPECT(shmem_test_any(words, 3, NULL, SHMEM_CMP_GT, 0) == SIZE_MAX);               \
    shmem_barrier_all();                                                               \
    shmem_p(words + 1, values[1], right);                                              \
    EXPECT(shmem_wait_until_any_vector(words, 3, NULL, SHMEM_CMP_EQ, values) == 1);    \
    EXPECT(!shmem_test_all(words, 3, NULL, SHMEM_CMP_GT, 0));                          \
    shmem_barrier_all();                                                               \
    shmem_put(words, values, 3, right);                                                \
    EXPECT(shmem_wait_until_some(words, 3, indices, only_last, SHMEM_CMP_GE, 6) == 1); \
    EXPECT(indices[0] == 2);                                                           \
    shmem##N##_wait_until_all_vector(words, 3, NULL, SHMEM_CMP_EQ, values);            \
    EXPECT(shmem_test_some(words, 3, indices, NULL, SHMEM_CMP_LE, 6) == 2);            \
    EXPECT(indices[0] + indices[1] == 1);                                              \
    EXPECT(shmem_test(words, SHMEM_CMP_LT, (T)-1) == ((T)-1 > 0));                     \
  }
/* NOLINTEND(bugprone-macro-parentheses) */

WAIT_TYPES(DEFINE_WAITS, _waits)

CASE(waits_of_every_type) { WAIT_TYPES(RUN, _waits); }

CASE(empty_and_fair_wait_sets) {
  static int words[4];
  const int none[4] = {1, 1, 1, 1};
  size_t indices[4];
  shmem_wait_until_all(words, 4, none, SHMEM_CMP_EQ, 1);
  EXPECT(shmem_wait_until_any(words, 4, none, SHMEM_CMP_EQ, 1) == SIZE_MAX);
  EXPECT(shmem_wait_until_some(words, 0, indices, NULL, SHMEM_CMP_EQ, 1) == 0);
  EXPECT(shmem_test_all(words, 0, NULL, SHMEM_CMP_EQ, 1));
  unsigned seen = 0;
  for (int i = 0; i < 100; i++) seen |= 1U << shmem_test_any(words, 4, NULL, SHMEM_CMP_EQ, 0);
  EXPECT(seen == 15);
}

CASE(locks_exclude_and_complete_puts) {
  static long lock, counter;
  for (int i = 0; i < 20; i++) {
    if (i % 2 == 0 || shmem_test_lock(&lock)) shmem_set_lock(&lock);
    shmem_p(&counter, shmem_g(&counter, pes - 1) + 1, pes - 1);
    shmem_clear_lock(&lock);
  }
  shmem_barrier_all();
  EXPECT(shmem_g(&counter, pes - 1) == 20L * pes && lock == 0);
  shmem_barrier_all();
  if (me == 1) EXPECT(shmem_test_lock(&lock) == 0);
  shmem_barrier_all();
  if (me != 1) EXPECT(shmem_test_lock(&lock) == 1);
}
