/* Static variables, which stay where the loader has put them. */
#include <dirent.h>
#include <dlfcn.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/fsuid.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "cases.h"

enum { kPart = 1 << 16 };
static char parts[3][kPart] __attribute__((aligned(kPart)));
static long word;

CASE(madvise_by_any_route_clears_statics) {
  int (*drop)(void*, size_t, int) = NULL;
  *(void**)&drop = dlsym(dlopen("libc.so.6", RTLD_NOW), "madvise");
  shmem_p(parts[1], 1, right);
  shmem_barrier_all();
  EXPECT(parts[1][0] == 1 && drop(parts[1], kPart, MADV_DONTNEED) == 0);
  EXPECT(*(volatile char*)parts[1] == 0);
  shmem_barrier_all();
  EXPECT(shmem_g(parts[1], right) == 0);
}

CASE(statics_may_be_mapped_anew) {
  parts[1][0] = parts[1][1] = 1;
  EXPECT(mmap(parts[1], kPart, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1,
              0) == parts[1]);
  shmem_barrier_all();
  shmem_p(parts[1], 2, right);
  shmem_barrier_all();
  EXPECT(*(volatile char*)parts[1] == 2 && shmem_g(&parts[1][1], right) == 0);
}

static int holds_a_memory_descriptor(void) {
  DIR* folder = opendir("/proc/self/fd");
  int found = 0;
  for (struct dirent* entry = NULL; (entry = readdir(folder)) != NULL;) {
    char path[64] = "";
    const ssize_t size = readlinkat(dirfd(folder), entry->d_name, path, sizeof path - 1);
    found |= size > 4 && strcmp(path + size - 4, "/mem") == 0;
  }
  closedir(folder);
  return found;
}

/* The two share the page until the put copies it. */
CASE(a_put_never_reaches_a_forked_child) {
  int ends[2];
  char byte = 0;
  word = 1;
  EXPECT(pipe(ends) == 0);
  const pid_t child = fork();
  if (child == 0) _exit(read(ends[0], &byte, 1) != 1 || word != 1 || holds_a_memory_descriptor());
  shmem_barrier_all();
  shmem_p(&word, 2, right);
  shmem_barrier_all();
  int status = -1;
  EXPECT(word == 2 && write(ends[1], &byte, 1) == 1);
  EXPECT(waitpid(child, &status, 0) == child && status == 0);
}

/* The halves of one word share no atomic, and neither may undo the other's. */
CASE(atomics_on_statics_exclude_each_other) {
  enum { kRounds = 3000 };
  static long total;
  static int halves[2] __attribute__((aligned(8)));
  for (int i = 0; i < kRounds; i++) {
    shmem_atomic_inc(&total, 0);
    shmem_atomic_add(&halves[i % 2], 1, 0);
  }
  shmem_barrier_all();
  if (me != 0) return;
  EXPECT(total == (long)kRounds * pes);
  EXPECT(halves[0] == kRounds / 2 * pes && halves[1] == halves[0]);
}

/* Without a lock of the program's, a fetch must not write back what it has read. */
CASE(own_atomics_on_a_static_count_too) {
  enum { kRounds = 3000 };
  static long done;
  long mine = 0;
  for (; me == 0 && __atomic_load_n(&done, __ATOMIC_ACQUIRE) != pes - 1; mine++)
    __atomic_fetch_add(&word, 1, __ATOMIC_SEQ_CST);
  for (int i = 0; me != 0 && i < kRounds; i++) shmem_atomic_inc(&word, 0);
  shmem_fence();
  if (me != 0) shmem_atomic_inc(&done, 0);
  EXPECT(me != 0 || word == mine + (long)kRounds * (pes - 1));
}

CASE(calls_pass_a_protected_page) {
  long* words = (long*)parts[1];
  EXPECT(mprotect(words, kPart, PROT_READ) == 0);
  shmem_barrier_all();
  shmem_p(words, 5, right);
  EXPECT(shmem_atomic_fetch_add(words + 1, 6, right) == 0);
  shmem_barrier_all();
  EXPECT(words[0] == 5 && words[1] == 6);
}

CASE(calls_may_race_with_mprotect) {
  enum { kRounds = 1000, kWords = 511 };
  static long done;
  long* words = (long*)parts[1];
  long mine[kWords] = {0};
  for (long round = 1; me == 0 && round <= kRounds; round++) {
    mine[0] = round;
    shmem_put(words, mine, kWords, 1);
    shmem_quiet();
    shmem_get(mine, words, kWords, 1);
    EXPECT(mine[0] == round && shmem_atomic_fetch_inc(words + kWords, 1) == round - 1);
  }
  if (me == 0) shmem_atomic_set(&done, 1, 1);
  for (int is_open = 1; me == 1 && !(is_open && shmem_test(&done, SHMEM_CMP_EQ, 1));) {
    is_open = !is_open;
    EXPECT(mprotect(words, kPart, is_open ? PROT_READ | PROT_WRITE : PROT_NONE) == 0);
    usleep(10);
  }
}

static int is_stopped(long process) {
  char text[64];
  char state = 0;
  snprintf(text, sizeof text, "/proc/%ld/stat", process);
  FILE* file = fopen(text, "r");
  EXPECT(file != NULL && fscanf(file, "%*s %*s %c", &state) == 1 && fclose(file) == 0);
  return state == 'T';
}

/* PEs 1 and 2 share a node. */
CASE(a_paused_pe_holds_up_no_other_target) {
  static long process;
  process = getpid();
  shmem_barrier_all();
  for (int sender = 0; sender < pes; sender += pes - 1, shmem_barrier_all()) {
    if (me != sender) continue;
    const long paused = shmem_g(&process, 1);
    EXPECT(kill((pid_t)paused, SIGSTOP) == 0);
    while (!is_stopped(paused)) usleep(100);
    for (int i = 0; i < 100; i++) shmem_atomic_inc(&word, 1);
    shmem_atomic_fetch_inc(&word, 2);
    EXPECT(kill((pid_t)paused, SIGCONT) == 0);
  }
  EXPECT(me != 1 || word == 200);
}

CASE(a_get_of_unset_bytes_spoils_no_put) {
  long* unset = malloc(sizeof word);
  void* (*volatile copy)(void*, const void*, size_t) = memcpy;
  copy(parts[1], *(long* volatile*)&unset, sizeof word);
  for (int i = 0; i < 200; i++) shmem_getmem(unset, parts[1], sizeof word, me);
  free(unset);
  shmem_p(&word, 7, me);
  shmem_quiet();
  EXPECT(word == 7);
}

CASE(a_fetch_undoes_no_store) {
  static long done;
  for (long count = 1; me == 0 && !shmem_test(&done, SHMEM_CMP_EQ, pes - 1); count++) {
    __atomic_store_n(&word, count, __ATOMIC_RELAXED);
    for (int i = 0; i < 1000; i++) EXPECT(__atomic_load_n(&word, __ATOMIC_RELAXED) == count);
  }
  if (me == 0) return;
  for (int i = 0; i < 200; i++) shmem_atomic_fetch(&word, 0);
  shmem_atomic_inc(&done, 0);
}

/* PE 1's puts begin in the middle of a word, so a copy of a page's worth at a time would write a
 * later word in two steps. PE 2 gets it on another lane. */
static void read_a_word_between_two_steps(void) {
  enum { kWords = 600, kSplit = 4096 / sizeof(long), kRounds = 3000 };
  static long words[kWords], done;
  long values[kWords];
  for (int round = 0; me == 1 && round < kRounds; round++) {
    memset(values, round % 2 == 0 ? 0xff : 0, sizeof values);
    shmem_putmem((char*)words + 4, values, sizeof values - 4, 0);
  }
  shmem_quiet();
  for (int pe = 0; me == 1 && pe < pes; pe++) shmem_atomic_inc(&done, pe);
  while ((me == 0 || me == 2) && !shmem_test(&done, SHMEM_CMP_EQ, 1)) {
    long got[64] = {0};
    for (int i = 0; me == 2 && i < 64; i++) shmem_get_nbi(&got[i], &words[kSplit], 1, 0);
    shmem_quiet();
    for (int i = 0; i < 64; i++) EXPECT(got[i] == 0 || got[i] == -1);
    EXPECT(!shmem_test(&words[kSplit], SHMEM_CMP_GT, 0));
    for (int i = 0; me == 0 && i < 1000; i++) {
      const long seen = __atomic_load_n(&words[kSplit], __ATOMIC_RELAXED);
      EXPECT(seen == 0 || seen == -1);
    }
    EXPECT(!shmem_test(&words[kSplit], SHMEM_CMP_LT, -1));
  }
  shmem_barrier_all();
}

/* Every word is all zeros or all ones. A word in the middle of the puts is tested and got. */
CASE(no_call_sees_a_torn_word) {
  read_a_word_between_two_steps();
  enum { kWords = 600, kRounds = 300 };
  static long words[kWords], done;
  long values[kWords];
  for (int round = 0; me != 0 && round < kRounds; round++) {
    memset(values, round % 2 == 0 ? 0xff : 0, sizeof values);
    shmem_put(words, values, kWords, 0);
    const long got = shmem_g(&words[round], 0);
    EXPECT(got == 0 || got == -1);
  }
  if (me != 0) shmem_atomic_inc(&done, 0);
  while (me == 0 && !shmem_test(&done, SHMEM_CMP_EQ, pes - 1)) {
    EXPECT(shmem_test_any(words, kWords, NULL, SHMEM_CMP_GT, 0) == SIZE_MAX);
    EXPECT(shmem_test_any(words, kWords, NULL, SHMEM_CMP_LT, -1) == SIZE_MAX);
  }
}

static void pass_data_and_flag(long* data, long* flag) {
  enum { kWords = 3000 };
  long values[kWords];
  for (long round = 1; round <= 10; round++) {
    for (int i = 0; i < kWords; i++) values[i] = round;
    shmem_put(data, values, kWords, right);
    shmem_fence();
    shmem_p(flag, round, right);
    shmem_wait_until(flag, SHMEM_CMP_EQ, round);
    for (int i = 0; i < kWords; i++) EXPECT(data[i] == round);
    shmem_barrier_all();
  }
}

CASE(a_fence_orders_statics_and_blocks) {
  long* block = shmem_calloc(1, kPart);
  pass_data_and_flag((long*)parts[0], block);
  pass_data_and_flag(block, &word);
}

/* The target returns nowhere but in its error, and the origin never learns of a success. */
static void reach_into_a_hole(int target, int is_get) {
  char bytes[128] = {0};
  if (me == target) EXPECT(munmap(parts[1], kPart) == 0);
  shmem_barrier_all();
  if (me == 0 && is_get) shmem_getmem(bytes, parts[1] - 64, sizeof bytes, target);
  if (me == 0 && !is_get) {
    shmem_putmem(parts[1] - 64, bytes, sizeof bytes, target);
    shmem_fence();
    shmem_p(&word, 1, target);
    shmem_quiet();
  }
  if (me != 0) shmem_wait_until(&word, SHMEM_CMP_NE, 0);
  abort();
}

CASE(near_put_into_a_hole) { reach_into_a_hole(1, 0); }
CASE(far_put_into_a_hole) { reach_into_a_hole(5, 0); }
CASE(near_get_from_a_hole) { reach_into_a_hole(1, 1); }
CASE(far_get_from_a_hole) { reach_into_a_hole(5, 1); }

CASE(strided_calls_leave_out_holes) {
  const long values[2] = {me, -me};
  const ptrdiff_t stride = getpagesize() / (long)sizeof(long) + 1;
  long* first = (long*)(parts[1] - sizeof(long));
  long* block = shmem_malloc(3 * sizeof(long));
  long got[2];
  EXPECT(munmap(parts[1], getpagesize()) == 0);
  shmem_barrier_all();
  shmem_iput(first, values, stride, 1, 2, right);
  shmem_barrier_all();
  shmem_iget(got, first, 1, stride, 2, right);
  EXPECT(got[0] == me && got[1] == -me);
  shmem_iget(block, first, 2, stride, 2, me);
  EXPECT(block[0] == left && block[2] == -left);
}

/* The engine finds the memory gone before it hears of the death. */
CASE(puts_to_a_pe_that_dies) {
  while (me != 1) shmem_putmem(parts[0], parts[1], kPart, 1);
  usleep(100000);
  raise(SIGKILL);
}

/* The loader fills it in, and then makes its page read-only. */
static long* const kAddress __attribute__((section(".data.rel.ro"))) = &word;

CASE(put_to_a_relocated_constant) {
  EXPECT(!shmem_addr_accessible(&kAddress, right));
  shmem_putmem((void*)&kAddress, &word, sizeof word, right);
}

/* PE 1 is not dumpable. Root could open the file all the same. */
RAW_CASE(statics_of_an_undumpable_pe) {
  const char* rank = getenv("LANDFALL_RANK");
  if (rank != NULL && strcmp(rank, "1") == 0) {
    EXPECT(prctl(PR_SET_DUMPABLE, 0) == 0);
    if (geteuid() == 0) setfsuid(65534);
  }
  start();
  long* block = shmem_malloc(sizeof(long));
  word = 1;
  shmem_sum_reduce(SHMEM_TEAM_WORLD, &word, &word, 1);
  EXPECT(word == pes && shmem_addr_accessible(&word, 1) && shmem_addr_accessible(&word, 2));
  shmem_barrier_all();
  shmem_p(block, me, right);
  if (me == 1) shmem_p(&word, -1, 2);
  shmem_barrier_all();
  EXPECT(*block == left && word == (me == 2 ? -1 : pes));
  shmem_barrier_all();
  if (me == 0) shmem_p(&word, 1, 1);
  shmem_barrier_all();
  EXPECT(me != 1 || word == 1);
  shmem_finalize();
}

/* The thread that has opened the descriptor is gone when it is used. */
static void* only_start(void* unused) {
  start();
  return unused;
}

RAW_CASE(statics_outlast_the_thread_of_init) {
  pthread_t thread;
  EXPECT(pthread_create(&thread, NULL, only_start, NULL) == 0 && pthread_join(thread, NULL) == 0);
  shmem_p(&word, me, right);
  shmem_finalize();
  EXPECT(word == left);
}
