/* Teams, active sets and collectives, for up to kMaxPes PEs. */
#include <complex.h>
#include <fenv.h>
#include <math.h>
#include <pthread.h>

#include "cases.h"
#include "types.h"

enum { kMaxPes = 8, kMany = 1001 };
static long sync_words[SHMEM_SYNC_SIZE];

/* NOLINTBEGIN(bugprone-macro-parentheses): the arguments are types */

#define DEFINE_MOVES(T, N, family)                                                              \
  static void check##family##N(void) {                                                          \
    static T source[2 * kMaxPes], dest[2 * kMaxPes];                                            \
    for (int i = 0; i < 2 * pes; i++) source[i] = (T)(me * 16 + i);                             \
    EXPECT(shmem##N##_alltoall(SHMEM_TEAM_WORLD, dest, source, 2) == 0);                        \
    for (int i = 0; i < 2 * pes; i++) EXPECT(dest[i] == (T)((i - i % 2) * 8 + me * 2 + i % 2)); \
    shmem_fcollect(SHMEM_TEAM_WORLD, dest, source, 2);                                          \
    for (int i = 0; i < 2 * pes; i++) EXPECT(dest[i] == (T)((i - i % 2) * 8 + i % 2));          \
    shmem_broadcast(SHMEM_TEAM_WORLD, dest, source, 2, 1);                                      \
    EXPECT(dest[0] == 16 && dest[1] == 17 && dest[2] == 16);                                    \
    shmem_max_reduce(SHMEM_TEAM_WORLD, dest, source, 1);                                        \
    shmem_min_reduce(SHMEM_TEAM_WORLD, dest + 1, source + 1, 1);                                \
    EXPECT(dest[0] == (T)(16 * (pes - 1)) && dest[1] == 1);                                     \
  }

#define DEFINE_ARITHMETIC(T, N, family)                         \
  static void check##family##N(void) {                          \
    static T source, dest;                                      \
    source = (T)(me + 1);                                       \
    shmem##N##_sum_reduce(SHMEM_TEAM_WORLD, &dest, &source, 1); \
    EXPECT(dest * 2 == (T)(pes * (pes + 1)));                   \
    shmem_sum_inscan(SHMEM_TEAM_WORLD, &dest, &source, 1);      \
    EXPECT(dest * 2 == (T)((me + 1) * (me + 2)));               \
    source = (T)(me < 3 ? me + 2 : 1);                          \
    shmem_prod_reduce(SHMEM_TEAM_WORLD, &source, &source, 1);   \
    EXPECT(source == 24);                                       \
  }

#define DEFINE_BITWISE(T, N, family)                               \
  static void check##family##N(void) {                             \
    static T source, ands, ors, xors;                              \
    source = (T)(me == 0 ? 7 : me == 1 ? 13 : 5);                  \
    shmem##N##_and_reduce(SHMEM_TEAM_WORLD, &ands, &source, 1);    \
    shmem_or_reduce(SHMEM_TEAM_WORLD, &ors, &source, 1);           \
    shmem_xor_reduce(SHMEM_TEAM_WORLD, &xors, &source, 1);         \
    EXPECT(ands == 5 && ors == 15 && xors == (pes % 2 ? 15 : 10)); \
  }

/* NOLINTEND(bugprone-macro-parentheses) */

RMA_TYPES(DEFINE_MOVES, _moves)
ARITHMETIC_TYPES(DEFINE_ARITHMETIC, _arithmetic)
BITWISE_TYPES(DEFINE_BITWISE, _bitwise)

CASE(collectives_of_every_type) { RMA_TYPES(RUN, _moves); }

CASE(reductions_of_every_type) {
  ARITHMETIC_TYPES(RUN, _arithmetic);
  BITWISE_TYPES(RUN, _bitwise);
}

CASE(long_reductions_in_place) {
  static long sums[kMany], prefixes[kMany];
  static double complex turns[kMany];
  for (int i = 0; i < kMany; i++) {
    sums[i] = prefixes[i] = i;
    turns[i] = me == 0 ? i : me < 3 ? I : 1;
  }
  shmem_sum_reduce(SHMEM_TEAM_WORLD, sums, sums, kMany);
  shmem_sum_exscan(SHMEM_TEAM_WORLD, prefixes, prefixes, kMany);
  shmem_prod_reduce(SHMEM_TEAM_WORLD, turns, turns, kMany);
  for (long i = 0; i < kMany; i++) {
    EXPECT(sums[i] == i * pes && prefixes[i] == i * me && turns[i] == -i);
  }
  static long double value;
  value = me == 1 ? NAN : 1;
  shmem_max_reduce(SHMEM_TEAM_WORLD, &value, &value, 1);
  EXPECT(isnan(value));
}

CASE(empty_collectives) {
  EXPECT(shmem_alltoallmem(SHMEM_TEAM_WORLD, NULL, NULL, 0) == 0);
  EXPECT(shmem_alltoallsmem(SHMEM_TEAM_WORLD, NULL, NULL, 1, 1, 0) == 0);
  EXPECT(shmem_broadcastmem(SHMEM_TEAM_WORLD, NULL, NULL, 0, 0) == 0);
  EXPECT(shmem_collectmem(SHMEM_TEAM_WORLD, NULL, NULL, 0) == 0);
  EXPECT(shmem_fcollectmem(SHMEM_TEAM_WORLD, NULL, NULL, 0) == 0);
  EXPECT(shmem_int_sum_reduce(SHMEM_TEAM_WORLD, NULL, NULL, 0) == 0);
  EXPECT(shmem_int_prod_reduce(SHMEM_TEAM_WORLD, NULL, NULL, 0) == 0);
}

CASE(uneven_strided_and_in_place_moves) {
  static int source[2 * kMaxPes], dest[kMaxPes * kMaxPes];
  for (int i = 0; i < 2 * pes; i++) source[i] = me * 100 + i;
  shmem_alltoalls(SHMEM_TEAM_WORLD, dest, source, 3, 2, 1);
  for (int i = 0; i < 3 * pes; i++) EXPECT(dest[i] == (i % 3 ? 0 : i / 3 * 100 + me * 2));

  shmem_collect(SHMEM_TEAM_WORLD, dest, source, me);
  for (int pe = 0, at = 0; pe < pes; pe++) {
    for (int i = 0; i < pe; i++) EXPECT(dest[at++] == pe * 100 + i);
  }

  int* all = shmem_calloc(pes, sizeof(int));
  all[me] = me + 1;
  shmem_fcollect(SHMEM_TEAM_WORLD, all, all + me, 1);
  for (int pe = 0; pe < pes; pe++) EXPECT(all[pe] == pe + 1);
}

static void check_active_set(int first, int log_stride, int size) {
  const int place = (me - first) >> log_stride;
  if (me < first || place >= size || first + (place << log_stride) != me) return;
  static long source[kMaxPes], dest[kMaxPes], work[SHMEM_REDUCE_MIN_WRKDATA_SIZE];
  for (int i = 0; i < size; i++) source[i] = me * 10 + i;

  shmem_alltoall64(dest, source, 1, first, log_stride, size, sync_words);
  for (int i = 0; i < size; i++) EXPECT(dest[i] == (first + (i << log_stride)) * 10 + place);
  shmem_collect64(dest, source, 1, first, log_stride, size, sync_words);
  for (int i = 0; i < size; i++) EXPECT(dest[i] == (first + (i << log_stride)) * 10L);

  const long last = (first + ((size - 1) << log_stride)) * 10L;
  dest[0] = -1;
  shmem_broadcast64(dest, source, 1, size - 1, first, log_stride, size, sync_words);
  EXPECT(dest[0] == (place == size - 1 ? -1 : last));
  shmem_long_max_to_all(source, source, 1, first, log_stride, size, work, sync_words);
  EXPECT(source[0] == last && sync_words[0] == SHMEM_SYNC_VALUE);
  shmem_barrier(first, log_stride, size, sync_words);
  shmem_sync(first, log_stride, size, sync_words);
}

/* The others run ahead to later sets, and never call for one that leaves them out. */
CASE(every_active_set) {
  for (int round = 0; round < 2; round++) {
    for (int log_stride = 0; log_stride < 3; log_stride++) {
      for (int first = 0; first < pes; first++) {
        for (int size = 1; first + ((size - 1) << log_stride) < pes; size++) {
          check_active_set(first, log_stride, size);
        }
      }
    }
  }
}

CASE(strided_teams) {
  shmem_team_t team = SHMEM_TEAM_WORLD;
  EXPECT(shmem_team_split_strided(SHMEM_TEAM_WORLD, 1, 1, pes, NULL, 0, &team) != 0);
  EXPECT(team == SHMEM_TEAM_INVALID && shmem_team_n_pes(team) == -1);
  EXPECT(shmem_team_n_pes(SHMEM_TEAM_SHARED) == 1 && shmem_sync(SHMEM_TEAM_SHARED) == 0);

  const int size = (pes + 1) / 2;
  shmem_team_config_t config = {.num_contexts = 2};
  EXPECT(shmem_team_split_strided(SHMEM_TEAM_WORLD, pes - 1, -2, size, &config,
                                  SHMEM_TEAM_NUM_CONTEXTS, &team) == 0);
  if ((pes - 1 - me) % 2 != 0) {
    EXPECT(team == SHMEM_TEAM_INVALID);
    return;
  }
  const int place = shmem_team_my_pe(team);
  EXPECT(place == (pes - 1 - me) / 2 && shmem_team_n_pes(team) == size);
  EXPECT(shmem_team_translate_pe(team, 1, SHMEM_TEAM_WORLD) == pes - 3);
  EXPECT(shmem_team_translate_pe(SHMEM_TEAM_WORLD, pes - 3, team) == 1);
  EXPECT(shmem_team_translate_pe(SHMEM_TEAM_WORLD, pes - 2, team) == -1);
  config.num_contexts = 0;
  EXPECT(shmem_team_get_config(team, SHMEM_TEAM_NUM_CONTEXTS, &config) == 0);
  EXPECT(config.num_contexts == 2);

  static int from = -1;
  shmem_ctx_t context = SHMEM_CTX_INVALID;
  shmem_team_t owner = SHMEM_TEAM_INVALID;
  EXPECT(shmem_team_create_ctx(team, 0, &context) == 0);
  EXPECT(shmem_ctx_get_team(context, &owner) == 0 && owner == team);
  shmem_p(context, &from, place, (place + 1) % size);
  shmem_ctx_quiet(context);
  shmem_sync(team);
  EXPECT(from == (place + size - 1) % size);
  shmem_team_destroy(team);
}

CASE(ragged_grid_of_teams) {
  shmem_team_t row = SHMEM_TEAM_INVALID;
  shmem_team_t column = SHMEM_TEAM_INVALID;
  EXPECT(shmem_team_split_2d(SHMEM_TEAM_WORLD, 4, NULL, 0, &row, NULL, 0, &column) == 0);
  EXPECT(shmem_team_my_pe(row) == me % 4 && shmem_team_my_pe(column) == me / 4);
  static int lowest;
  shmem_min_reduce(row, &lowest, &me, 1);
  EXPECT(lowest == me / 4 * 4);
  shmem_min_reduce(column, &lowest, &me, 1);
  EXPECT(lowest == me % 4);
}

static void* sync_the_shared_team(void* unused) {
  for (int i = 0; i < 2000; i++) shmem_sync(SHMEM_TEAM_SHARED);
  return unused;
}

/* With one PE they have the same members, but they are two teams. */
CASE(predefined_teams_at_once) {
  pthread_t thread;
  EXPECT(pthread_create(&thread, NULL, sync_the_shared_team, NULL) == 0);
  for (int i = 0; i < 2000; i++) shmem_sync(SHMEM_TEAM_WORLD);
  EXPECT(pthread_join(thread, NULL) == 0);
}

CASE(reductions_ignore_the_rounding_mode) {
  static double tenth, results[2][3];
  tenth = 0.1 + me / 7.0;
  for (int round = 0; round < 2; round++) {
    const int mode = round == 0 ? FE_TONEAREST : me % 2 == 0 ? FE_UPWARD : FE_DOWNWARD;
    EXPECT(fesetround(mode) == 0);
    shmem_sum_reduce(SHMEM_TEAM_WORLD, &results[round][0], &tenth, 1);
    shmem_prod_reduce(SHMEM_TEAM_WORLD, &results[round][1], &tenth, 1);
    shmem_sum_inscan(SHMEM_TEAM_WORLD, &results[round][2], &tenth, 1);
    EXPECT(fegetround() == mode);
  }
  for (int i = 0; i < 3; i++) EXPECT(results[0][i] == results[1][i]);
}
