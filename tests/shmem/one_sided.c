/* Puts, gets, signals, ordering and atomics. */
#include <pthread.h>
#include <string.h>

#include "cases.h"
#include "types.h"

/* NOLINTBEGIN(bugprone-macro-parentheses): the arguments are types */

#define DEFINE_RMA(T, N, family)                                                           \
  static void check##family##N(void) {                                                     \
    static uint64_t signal;                                                                \
    T* box = shmem_calloc(20, sizeof(T));                                                  \
    const T mine[4] = {(T)(me + 1), (T)(me + 2), (T)(me + 3), (T)(me + 4)};                \
    shmem##N##_put(box, mine, 2, right);                                                   \
    shmem_put_nbi(SHMEM_CTX_DEFAULT, box + 2, mine + 2, 1, right);                         \
    shmem_p(box + 3, mine[3], right);                                                      \
    shmem##N##_iput(box + 4, mine, 3, 2, 2, right);                                        \
    shmem_ibput(box + 9, mine, 3, 2, 2, 2, right);                                         \
    shmem_iput(box + 14, mine, 1, 3, 2, right);                                            \
    shmem_put_signal(box + 17, mine, 2, &signal, 5, SHMEM_SIGNAL_SET, right);              \
    EXPECT(shmem_signal_wait_until(&signal, SHMEM_CMP_NE, 0) == 5);                        \
    const int wanted[20] = {1, 2, 3, 4, 1, 0, 0, 3, 0, 1, 2, 0, 3, 4, 1, 4, 0, 1, 2, 0};   \
    for (int i = 0; i < 20; i++) EXPECT(box[i] == (T)(wanted[i] ? left + wanted[i] : 0));  \
    shmem_barrier_all();                                                                   \
    T back[12] = {0};                                                                      \
    shmem##N##_get(back, box, 2, right);                                                   \
    shmem_get_nbi(back + 2, box + 2, 1, right);                                            \
    back[3] = shmem_g((const T*)box + 3, right);                                           \
    shmem_iget(back + 4, box + 4, 2, 3, 2, right);                                         \
    shmem_ibget(back + 7, box + 9, 2, 3, 2, 2, right);                                     \
    shmem_quiet();                                                                         \
    const int fetched[12] = {1, 2, 3, 4, 1, 0, 3, 1, 2, 3, 4, 0};                          \
    for (int i = 0; i < 12; i++) EXPECT(back[i] == (T)(fetched[i] ? me + fetched[i] : 0)); \
    shmem_free(box);                                                                       \
  }

#define DEFINE_STANDARD(T, N, family)                                                              \
  static void check##family##N(void) {                                                             \
    static T counter, winner, winners;                                                             \
    T old = 0;                                                                                     \
    shmem##N##_atomic_add(&counter, 2, 0);                                                         \
    shmem_atomic_inc(&counter, 0);                                                                 \
    EXPECT(shmem_atomic_fetch_add(&counter, 3, 0) < (T)(7 * pes));                                 \
    shmem_atomic_fetch_inc_nbi(&old, &counter, 0);                                                 \
    if (shmem_atomic_compare_swap(&winner, 0, (T)(me + 1), 0) == 0) shmem_atomic_inc(&winners, 0); \
    shmem_barrier_all();                                                                           \
    EXPECT(old > 0 && shmem_atomic_fetch(&counter, 0) == (T)(7 * pes));                            \
    EXPECT(shmem_g(&winners, 0) == 1);                                                             \
  }

#define DEFINE_EXTENDED(T, N, family)                                                    \
  static void check##family##N(void) {                                                   \
    static T words[2];                                                                   \
    shmem##N##_atomic_set(words, (T)(97.5 - me), right);                                 \
    shmem_fence();                                                                       \
    EXPECT(shmem_atomic_swap(words, (T)-7, right) == (T)(97.5 - me));                    \
    EXPECT(shmem_atomic_fetch(words, right) == (T)-7 && shmem_g(words + 1, right) == 0); \
  }

#define DEFINE_BITWISE(T, N, family)                                                \
  static void check##family##N(void) {                                              \
    static T ors, xors, ands = (T)-1;                                               \
    const T bit = (T)1 << me, all = ((T)1 << pes) - 1;                              \
    EXPECT((shmem##N##_atomic_fetch_or(&ors, bit, 0) & bit) == 0);                  \
    shmem_atomic_xor(&xors, all ^ bit, 0);                                          \
    shmem_atomic_and(SHMEM_CTX_DEFAULT, &ands, ~bit, 0);                            \
    shmem_barrier_all();                                                            \
    if (me == 0) EXPECT(ors == all && ands == ~all && xors == (pes % 2 ? 0 : all)); \
  }

/* NOLINTEND(bugprone-macro-parentheses) */

RMA_TYPES(DEFINE_RMA, _rma)
AMO_TYPES(DEFINE_STANDARD, _standard)
EXTENDED_AMO_TYPES(DEFINE_EXTENDED, _extended)
BITWISE_AMO_TYPES(DEFINE_BITWISE, _bitwise)

CASE(puts_and_gets_of_every_type) { RMA_TYPES(RUN, _rma); }

CASE(atomics_of_every_type) {
  AMO_TYPES(RUN, _standard);
  EXTENDED_AMO_TYPES(RUN, _extended);
  BITWISE_AMO_TYPES(RUN, _bitwise);
}

CASE(sized_puts_count_elements) {
  void (*const puts[])(void*, const void*, size_t, int) = {shmem_put8, shmem_put16, shmem_put32,
                                                           shmem_put64, shmem_put128};
  char ones[64];
  memset(ones, 1, sizeof(ones));
  for (int i = 0; i < 5; i++) {
    char* box = shmem_calloc(64, 1);
    puts[i](box, ones, 3, right);
    shmem_putmem(NULL, NULL, 0, right);
    shmem_barrier_all();
    EXPECT(strlen(box) == 3U << i);
    shmem_free(box);
  }
}

/* From and into the heap, static variables and the stack. */
CASE(a_quiet_completes_nbi_calls) {
  enum { kCount = 20000 };
  static int box[3][kCount], in_statics[kCount];
  static uint64_t signal;
  int on_stack[kCount];
  int* const local[3] = {shmem_malloc(sizeof(on_stack)), in_statics, on_stack};
  for (int k = 0; k < 3; k++) {
    for (int i = 0; i < kCount; i++) local[k][i] = me + k + i;
    shmem_int_put_nbi(box[k], local[k], kCount / 2, right);
    shmem_int_put_signal_nbi(box[k] + kCount / 2, local[k] + kCount / 2, kCount / 2, &signal, 1,
                             SHMEM_SIGNAL_ADD, right);
  }
  shmem_quiet();
  for (int k = 0; k < 3; k++) {
    memset(local[k], 0, sizeof(on_stack));
    shmem_int_get_nbi(local[k], box[k], kCount, right);
  }
  uint64_t old = 0;
  shmem_uint64_atomic_fetch_nbi(&old, &signal, right);
  shmem_quiet();
  EXPECT(old == 3);
  for (int k = 0; k < 3; k++) {
    for (int i = 0; i < kCount; i++) EXPECT(local[k][i] == me + k + i);
  }
}

CASE(long_strided_get) {
  enum { kCount = 30000 };
  static int spread[kCount][3], packed[kCount];
  for (int i = 0; i < kCount; i++) spread[i][1] = me + i;
  shmem_barrier_all();
  shmem_iget32(packed, &spread[0][1], 1, 3, kCount, right);
  for (int i = 0; i < kCount; i++) EXPECT(packed[i] == right + i);
}

CASE(deprecated_atomics) {
  static long word;
  shmem_long_set(&word, 10, right);
  shmem_quiet();
  shmem_long_add(&word, 5, right);
  shmem_inc(&word, right);
  shmem_quiet();
  EXPECT(shmem_long_fadd(&word, 4, right) == 16 && shmem_long_finc(&word, right) == 20);
  EXPECT(shmem_long_cswap(&word, 0, 1, right) == 21 && shmem_cswap(&word, 21, 2, right) == 21);
  EXPECT(shmem_swap(&word, 3, right) == 2 && shmem_long_fetch(&word, right) == 3);
}

/* Sends blocks round the ring. `order` is all that keeps the flag behind the data. The receiver
 * polls its memory with no call. */
static void check_order(void (*order)(void)) {
  enum { kWords = 20000 };
  static long mine[kWords];
  long* block = shmem_malloc(sizeof(mine));
  long* flag = shmem_calloc(1, sizeof(long));
  for (long round = 1; round <= 20; round++) {
    for (int i = 0; i < kWords; i++) mine[i] = round + i;
    shmem_put(block, mine, kWords, right);
    order();
    shmem_p(flag, round, right);
    while (__atomic_load_n(flag, __ATOMIC_ACQUIRE) != round) sched_yield();
    EXPECT(memcmp(block, mine, sizeof(mine)) == 0);
    shmem_sync_all();
  }
}

static void fence_right(void) { shmemx_pe_fence(&right, 1); }
static void quiet_right(void) { shmem_pe_quiet(&right, 1); }

CASE(fences_and_quiets_order_puts) {
  check_order(shmem_fence);
  check_order(shmem_quiet);
  check_order(fence_right);
  check_order(quiet_right);
}

/* A word that is stored twice would come back after its owner has cleared it. */
CASE(a_cleared_flag_stays_clear) {
  static int flag;
  for (int round = 1; round <= 100; round++) {
    if (me == 0) shmem_p(&flag, round, right);
    shmem_wait_until(&flag, SHMEM_CMP_NE, 0);
    EXPECT(flag == round);
    flag = 0;
    if (me != 0) shmem_p(&flag, round, right);
  }
}

CASE(signals_add_up) {
  static uint64_t signal;
  int* slots = shmem_calloc(pes, sizeof(int));
  shmem_putmem_signal_nbi(slots + me, &me, sizeof(me), &signal, 1, SHMEM_SIGNAL_ADD, 0);
  shmem_putmem_signal(NULL, NULL, 0, &signal, 100, SHMEM_SIGNAL_ADD, 0);
  shmem_signal_add(&signal, 10000, 0);
  if (me != 0) return;
  shmem_signal_wait_until(&signal, SHMEM_CMP_EQ, 10101UL * pes);
  for (int pe = 0; pe < pes; pe++) EXPECT(slots[pe] == pe);
  shmem_signal_set(SHMEM_CTX_DEFAULT, &signal, 3, 0);
  shmem_quiet();
  EXPECT(shmem_signal_fetch(&signal) == 3);
}

static long tickets, ticket_sum;

static void* draw_tickets(void* unused) {
  shmem_ctx_t context = SHMEM_CTX_INVALID;
  EXPECT(shmem_ctx_create(SHMEM_CTX_PRIVATE, &context) == 0);
  for (int i = 0; i < 20; i++) {
    shmem_atomic_add(context, &ticket_sum, shmem_atomic_fetch_inc(context, &tickets, 0), 0);
  }
  shmem_ctx_destroy(context);
  return unused;
}

CASE(threads_call_at_once) {
  pthread_t threads[3];
  for (int i = 0; i < 3; i++) EXPECT(pthread_create(&threads[i], NULL, draw_tickets, NULL) == 0);
  for (int i = 0; i < 3; i++) pthread_join(threads[i], NULL);
  shmem_barrier_all();
  if (me == 0) EXPECT(tickets == 60L * pes && ticket_sum == tickets * (tickets - 1) / 2);
}

CASE(a_fence_orders_own_puts_before_stores) {
  static long own;
  for (long step = 1; step <= 100; step++) {
    shmem_p(&own, -step, me);
    if (step % 2 == 0) shmem_fence();
    if (step % 2 == 1) shmemx_pe_fence(&me, 1);
    own = step;
    shmem_quiet();
    EXPECT(own == step);
  }
}

CASE(overlapping_copies_to_oneself_read_first) {
  enum { kCount = 1 << 17, kForms = 7 };
  static long statics[kCount + 2];
  static uint64_t arrived;
  long* arrays[] = {statics, shmem_malloc(sizeof statics)};
  for (int turn = 0; turn < 2 * kForms; turn++) {
    long* array = arrays[turn / kForms];
    const int form = turn % kForms;
    for (long i = 0; i < kCount + 2; i++) array[i] = i;
    if (form == 0) shmem_iput(array + 2, array, 2, 2, kCount / 2, me);
    if (form == 1) shmem_iget(array + 2, array, 2, 2, kCount / 2, me);
    if (form == 2) shmem_put(array + 2, array, kCount, me);
    if (form == 3) shmem_get(array + 2, array, kCount, me);
    if (form == 4) shmem_put_nbi(array + 2, array, kCount, me);
    if (form == 5) shmem_get_nbi(array + 2, array, kCount, me);
    if (form == 6) shmem_put_signal(array + 2, array, kCount, &arrived, 1, SHMEM_SIGNAL_ADD, me);
    shmem_quiet();
    for (long i = 0; i < kCount; i++) EXPECT(array[i + 2] == (form < 2 && i % 2 ? i + 2 : i));
  }
}
