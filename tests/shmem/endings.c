/* How programs start and end, and how misuse stops them. CMakeLists.txt holds each outcome. */
#include <glob.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#include "cases.h"

static long word;

RAW_CASE(nested_init) {
  int state = 1;
  shmem_query_initialized(&state);
  EXPECT(!state);
  start();
  EXPECT(shmem_init_thread(SHMEM_THREAD_MULTIPLE, &state) == 0 && state == SHMEM_THREAD_MULTIPLE);
  shmem_p(&word, 1, right);
  shmem_finalize();
  EXPECT(word == 1 && shmem_my_pe() == me);
  shmem_finalize();
  shmem_query_initialized(&state);
  EXPECT(!state);
}

/* The last PE needs a put of one that has returned from main, and the memory of another. */
RAW_CASE(no_finalize) {
  start_pes(0);
  long* block = shmalloc(sizeof(long));
  *block = 77;
  shmem_barrier_all();
  if (_my_pe() == 0) shmem_long_p(&word, 1, _num_pes() - 1);
  if (_my_pe() != _num_pes() - 1) return;
  usleep(600000);
  shmem_wait(&word, 0);
  EXPECT(shmem_long_g(block, 1) == 77);
}

RAW_CASE(calls_from_earlier_exit_handlers) {
  EXPECT(atexit(shmem_finalize) == 0 && atexit(shmem_barrier_all) == 0);
  start();
}

/* PE 0 returns. The others wait in each way that there is, with output in their buffers. */
static void strand_the_others(void) {
  if (me == 1) printf("output of a polling PE");
  shmem_barrier_all();
  if (me == 0) return;
  while (me == 1 && __atomic_load_n(&word, __ATOMIC_ACQUIRE) == 0) sched_yield();
  while (me == 2 && !shmem_test(&word, SHMEM_CMP_NE, 0)) continue;
  if (me == 3) shmem_wait_until(&word, SHMEM_CMP_NE, 0);
  shmem_barrier_all();
  abort();
}

CASE(global_exit_with_success) {
  strand_the_others();
  shmem_global_exit(0);
}

CASE(global_exit_with_status) {
  strand_the_others();
  shmem_global_exit(7);
}

static uint64_t flag;

static void print_the_flag(void) {
  const int is_clear = shmem_test(&flag, SHMEM_CMP_EQ, 0);
  printf("an exit handler read %d and %d\n", is_clear, (int)shmem_signal_fetch(&flag));
}

/* PE 1 polls with the call until PE 0 ends the job. It must then run its exit handler. */
#define POLLING_CASE(name, call)                             \
  CASE(polling_##name) {                                     \
    long* block = shmem_calloc(1, sizeof *block);            \
    if (me == 1) EXPECT(atexit(print_the_flag) == 0);        \
    if (me == 2) shmem_set_lock(block);                      \
    shmem_barrier_all();                                     \
    if (me == 0 && usleep(50000) == 0) shmem_global_exit(0); \
    while (me == 1) (void)(call);                            \
    shmem_barrier_all();                                     \
  }

POLLING_CASE(signal_fetch, shmem_signal_fetch(&flag))
POLLING_CASE(met_test, shmem_test(&word, SHMEM_CMP_EQ, 0))
POLLING_CASE(met_test_any, shmem_test_any(&word, 1, NULL, SHMEM_CMP_EQ, 0))
POLLING_CASE(unmet_test, shmem_test(&word, SHMEM_CMP_NE, 0))
POLLING_CASE(test_lock, shmem_test_lock(block))
POLLING_CASE(own_get, shmem_g(block, me))
POLLING_CASE(near_get, shmem_g(block, 2))
POLLING_CASE(atomic_fetch, shmem_atomic_fetch(&word, me))

static void finish_slowly(void) {
  sleep(4);
  puts("an exit handler ran");
}

/* The launcher must not kill PE 3 once the others have exited. */
CASE(global_exit_beside_a_slow_handler) {
  if (me == 3) EXPECT(atexit(finish_slowly) == 0);
  strand_the_others();
  shmem_global_exit(7);
}

static void* owned_block;
static shmem_team_t owned_team;
static shmem_ctx_t owned_context;

static void release_all(void) {
  shmem_ctx_destroy(owned_context);
  shmem_team_destroy(owned_team);
  shmem_free(owned_block);
  puts("an exit handler ran");
}

CASE(exit_handlers_may_release) {
  owned_block = shmem_malloc(1);
  EXPECT(shmem_team_split_strided(SHMEM_TEAM_WORLD, 0, 1, pes, NULL, 0, &owned_team) == 0);
  EXPECT(shmem_ctx_create(0, &owned_context) == 0 && atexit(release_all) == 0);
  shmem_global_exit(0);
}

CASE(exit_handlers_cannot_communicate) {
  EXPECT(atexit(abort) == 0 && atexit(shmem_barrier_all) == 0);
  shmem_global_exit(0);
}

CASE(exit_with_status) {
  strand_the_others();
  exit(3);
}

CASE(killed) {
  strand_the_others();
  raise(SIGKILL);
}

RAW_CASE(call_before_init) { shmem_barrier_all(); }

static size_t open_descriptors(void) {
  glob_t found;
  EXPECT(glob("/proc/self/fd/*", 0, NULL, &found) == 0);
  const size_t count = found.gl_pathc;
  globfree(&found);
  return count;
}

/* Each round leaves a block, teams and a context for shmem_finalize to release. */
RAW_CASE(init_after_finalize) {
  size_t descriptors = 0;
  for (int round = 0; round < 4; round++) {
    start();
    long* block = shmem_malloc(40 << 20);
    shmem_team_t team = SHMEM_TEAM_INVALID;
    shmem_ctx_t context = SHMEM_CTX_INVALID;
    shmem_team_split_strided(SHMEM_TEAM_WORLD, 0, 1, pes, NULL, 0, &team);
    shmem_team_create_ctx(team, 0, &context);
    shmem_atomic_add(context, &word, 1, right);
    shmem_p(block, me, right);
    shmem_barrier(me % 2, 1, (pes + 1 - me % 2) / 2, NULL);
    shmem_sync(SHMEM_TEAM_SHARED);
    shmem_barrier_all();
    EXPECT(word == round + 1 && *block == left);
    shmem_finalize();
    if (round == 1) descriptors = open_descriptors();
  }
  EXPECT(open_descriptors() == descriptors);
}

RAW_CASE(team_of_an_earlier_init) {
  start();
  shmem_team_t team = SHMEM_TEAM_INVALID;
  shmem_team_split_strided(SHMEM_TEAM_WORLD, 0, 1, pes, NULL, 0, &team);
  shmem_finalize();
  start();
  shmem_sync(team);
}

RAW_CASE(bad_symmetric_size) {
  setenv("SHMEM_SYMMETRIC_SIZE", "plenty", 1);
  start();
}

CASE(put_to_the_stack) {
  long local = 0;
  if (me == 0) shmem_p(&local, 1, 1);
}

CASE(put_past_a_block) {
  char* block = shmem_malloc(64);
  const char bytes[4096] = {0};
  if (me == 0) shmem_putmem(block, bytes, sizeof(bytes), 1);
}

CASE(put_to_no_pe) {
  if (me == 0) shmem_p(&word, 1, pes);
}

CASE(count_overflows) { shmem_put(&word, &word, SIZE_MAX / 8 + 2, 0); }

CASE(free_twice) {
  void* block = shmem_malloc(8);
  shmem_free(block);
  shmem_free(block);
}

CASE(outside_the_active_set) {
  if (me == 0) shmem_barrier(1, 0, 2, &word);
}

CASE(destroyed_team) {
  shmem_team_t team = SHMEM_TEAM_INVALID;
  shmem_team_split_strided(SHMEM_TEAM_WORLD, 0, 1, pes, NULL, 0, &team);
  shmem_team_destroy(team);
  shmem_sync(team);
}

CASE(roots_differ) { shmem_broadcast(SHMEM_TEAM_WORLD, &word, &word, 1, me % 2); }

/* PE 1 makes the second call, and the others the first. None may return. */
#define DISAGREEMENT(name, most, one) \
  CASE(name##_differ) {               \
    static union {                    \
      int64_t i[8];                   \
      double f[8];                    \
    } to, from;                       \
    if (me == 1) {                    \
      (one);                          \
    } else {                          \
      (most);                         \
    }                                 \
    abort();                          \
  }
#define WORLD SHMEM_TEAM_WORLD

DISAGREEMENT(operations, shmem_xor_reduce(WORLD, to.i, from.i, 1),
             shmem_prod_reduce(WORLD, to.i, from.i, 1))
DISAGREEMENT(scans, shmem_sum_inscan(WORLD, to.i, from.i, 1),
             shmem_sum_exscan(WORLD, to.i, from.i, 1))
DISAGREEMENT(product_types, shmem_prod_reduce(WORLD, to.i, from.i, 1),
             shmem_prod_reduce(WORLD, to.f, from.f, 1))
DISAGREEMENT(alltoall_types, shmem_alltoall(WORLD, to.i, from.i, 1),
             shmem_alltoall(WORLD, to.f, from.f, 1))
DISAGREEMENT(collect_types, shmem_collect(WORLD, to.i, from.i, 1),
             shmem_collect(WORLD, to.f, from.f, 1))
DISAGREEMENT(broadcast_types, shmem_broadcast(WORLD, to.i, from.i, 1, 0),
             shmem_broadcast(WORLD, to.f, from.f, 1, 0))
DISAGREEMENT(sum_and_barrier, shmem_sum_reduce(WORLD, to.i, from.i, 1), shmem_barrier_all())

CASE(clear_a_free_lock) { shmem_clear_lock(&word); }

CASE(finalize_strands_a_waiter) {
  if (me == 1) shmem_wait_until(&word, SHMEM_CMP_NE, 0);
}

CASE(all_wait_for_each_other) {
  static long words[2];
  if (me % 2 == 0) shmem_wait_until(&word, SHMEM_CMP_NE, 0);
  shmem_wait_until_any(words, 2, NULL, SHMEM_CMP_NE, 0);
}

static void set_word(int signal) { __atomic_store_n(&word, signal, __ATOMIC_RELEASE); }

/* One of the others waits for PE 0, and the rest have finalized. */
CASE(a_wait_for_a_signal_is_no_deadlock) {
  if (me == 0) {
    signal(SIGALRM, set_word);
    alarm(5);
  }
  if (me < 2) shmem_wait_until(&word, SHMEM_CMP_EQ, SIGALRM);
  if (me == 0) shmem_atomic_set(&word, SIGALRM, 1);
}

CASE(a_signal_wait_for_a_signal_is_no_deadlock) {
  signal(SIGALRM, set_word);
  alarm(5);
  shmem_signal_wait_until((uint64_t*)&word, SHMEM_CMP_EQ, SIGALRM);
}

CASE(misuse_beside_a_computing_pe) {
  static char buffer[BUFSIZ];
  setvbuf(stdout, buffer, _IOFBF, sizeof buffer);
  if (me != 0) puts("output of a computing PE");
  shmem_atomic_inc(&word, 0);
  while (me != 0) pause();
  shmem_wait_until(&word, SHMEM_CMP_EQ, pes);
  shmem_p(&word, 0, pes);
}

static double seconds_used(void) {
  struct timespec used;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return (double)used.tv_sec + (double)used.tv_nsec / 1e9;
}

CASE(a_wait_that_a_signal_may_end_sleeps) {
  signal(SIGALRM, set_word);
  alarm(2);
  const double before = seconds_used();
  shmem_wait_until(&word, SHMEM_CMP_EQ, SIGALRM);
  const double share = (seconds_used() - before) / 2;
  printf("%.2f%% of a core\n", 100 * share);
  EXPECT(share < 0.01);
}

#define DESTROYED_CONTEXT_CASE(name, call)   \
  CASE(destroyed_context_##name) {           \
    shmem_ctx_t context = SHMEM_CTX_INVALID; \
    shmem_ctx_create(0, &context);           \
    shmem_ctx_destroy(context);              \
    (call);                                  \
  }

DESTROYED_CONTEXT_CASE(quiet, shmem_ctx_quiet(context))
DESTROYED_CONTEXT_CASE(pe_quiet, shmem_ctx_pe_quiet(context, NULL, 0))
DESTROYED_CONTEXT_CASE(fence, shmem_ctx_fence(context))
DESTROYED_CONTEXT_CASE(session_start, shmem_ctx_session_start(context, 0, NULL, 0))
DESTROYED_CONTEXT_CASE(session_stop, shmem_ctx_session_stop(context))
