/* The heap, and static variables as symmetric objects. */
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "cases.h"

static const size_t kMiB = 1 << 20;

CASE(heap_blocks) {
  EXPECT(shmem_malloc(0) == NULL && shmem_calloc(0, 8) == NULL);
  shmem_free(NULL);
  char* dirty = shmem_malloc(4096);
  memset(dirty, 1, 4096);
  shmem_free(dirty);
  long* zeros = shmem_calloc(512, sizeof(long));
  for (int i = 0; i < 512; i++) EXPECT(zeros[i] == 0);
  EXPECT((uintptr_t)shmem_align(65536, 10) % 65536 == 0);

  EXPECT(shmem_malloc(SIZE_MAX) == NULL && shmem_calloc(SIZE_MAX / 2, 4) == NULL);
  EXPECT(shmem_addr_accessible(zeros, right) && !shmem_addr_accessible(zeros, pes));
  EXPECT(!shmem_addr_accessible(&zeros, right));
  EXPECT(shmem_ptr(zeros, me) == zeros && shmem_ptr(zeros, right) == NULL);
}

CASE(too_large_an_alignment_gives_null) {
  EXPECT(shmem_align(2 * kMiB, 8) != NULL && shmem_align(4 * kMiB, 8) == NULL);
}

CASE(realloc_keeps_puts_in_flight) {
  int* block = shmem_realloc(NULL, sizeof(int));
  for (int count = 2; count < 30; count++) {
    shmem_p(&block[count - 2], me * 100 + count - 2, right);
    block = shmem_realloc(block, count * sizeof(int));
    for (int i = 0; i < count - 1; i++) EXPECT(block[i] == left * 100 + i);
  }
  EXPECT(shmem_realloc(block, SIZE_MAX / 2) == NULL && block[0] == left * 100);
  EXPECT(shmem_realloc(block, 0) == NULL && !shmem_addr_accessible(block, me));
}

RAW_CASE(realloc_needs_no_room_for_two) {
  setenv("SHMEM_SYMMETRIC_SIZE", "16M", 1);
  start();
  char* block = shmem_malloc(12 * kMiB);
  block[12 * kMiB - 1] = 5;
  block = shmem_realloc(block, 16 * kMiB);
  EXPECT(block != NULL && block[12 * kMiB - 1] == 5);
  shmem_finalize();
}

static char big_static[8 << 20];

RAW_CASE(symmetric_size_excludes_statics) {
  setenv("SHMEM_SYMMETRIC_SIZE", "3.5M", 1);
  start();
  EXPECT(shmem_addr_accessible(big_static, right));
  EXPECT(shmem_malloc(7 * kMiB / 2) != NULL);
  EXPECT(shmem_malloc(7 * kMiB / 2) == NULL);
  shmem_finalize();
}

CASE(default_heap_excludes_statics) { EXPECT(shmem_malloc(64 * kMiB) != NULL); }

static long initialized = 42;

RAW_CASE(statics_keep_their_values) {
  big_static[12345] = 7;
  start();
  EXPECT(initialized == 42 && big_static[12345] == 7 && big_static[12346] == 0);
  EXPECT(shmem_g(&initialized, right) == 42);
  shmem_barrier_all();
  shmem_p(&initialized, me, right);
  shmem_p(&big_static[sizeof(big_static) - 1], 9, right);
  shmem_finalize();
  EXPECT(initialized == left && big_static[sizeof(big_static) - 1] == 9);
}

CASE(statics_for_a_core) { initialized = 4242; }

static const long kPrimes[] = {2, 3, 5, 7, 11, 13};

CASE(constants_can_be_read) {
  long got[4] = {0};
  EXPECT(shmem_addr_accessible(kPrimes, right));
  EXPECT(shmem_long_g(&kPrimes[3], right) == 7 && shmem_long_atomic_fetch(kPrimes, left) == 2);
  shmem_long_iget(got, kPrimes, 3, 5, 2, right);
  EXPECT(got[0] == 2 && got[1] == 0 && got[3] == 13);
}

CASE(put_to_a_constant) { shmem_long_p((long*)kPrimes, 1, right); }

/* Odd PEs run another program, made of fewer files. */
static void start_two_executables(const char* name) {
#ifdef OTHER_EXECUTABLE
  const char* rank = getenv("LANDFALL_RANK");
  if (rank != NULL && atoi(rank) % 2 == 1) {
    EXPECT(execl(OTHER_EXECUTABLE, OTHER_EXECUTABLE, name, NULL) == 0);
  }
#endif
  (void)name;
  start();
}

#define FOREIGN_STATIC_CASE(name, call) \
  RAW_CASE(foreign_static_##name) {     \
    start_two_executables(__func__);    \
    if (me == 1) (call);                \
    shmem_finalize();                   \
  }

static uint64_t signal_word;
static long lock;
FOREIGN_STATIC_CASE(put, shmem_long_p(&initialized, 1, 0))
FOREIGN_STATIC_CASE(get, shmem_long_g(&initialized, 0))
FOREIGN_STATIC_CASE(atomic, shmem_long_atomic_inc(&initialized, 0))
FOREIGN_STATIC_CASE(signal,
                    shmem_putmem_signal(NULL, NULL, 0, &signal_word, 1, SHMEM_SIGNAL_SET, 0))
FOREIGN_STATIC_CASE(lock, shmem_test_lock(&lock))

RAW_CASE(two_executables) {
  start_two_executables(__func__);
  long* block = shmem_malloc(sizeof(long));
  for (int pe = 0; pe < pes; pe++) {
    const int same = pe % 2 == me % 2;
    EXPECT(shmem_pe_accessible(pe) == same && shmem_addr_accessible(block, pe));
    EXPECT(shmem_addr_accessible(&initialized, pe) == same);
    EXPECT(shmem_addr_accessible(kPrimes, pe) == same);
  }
  shmem_p(block, me, right);
  shmem_p(&initialized, me, (me + 2) % pes);
  shmem_barrier_all();
  EXPECT(*block == left && initialized == (me + pes - 2) % pes);
  shmem_finalize();
}

CASE(a_forked_child_has_its_own_statics) {
  const pid_t child = fork();
  if (child == 0) {
    usleep(50000);
    const int unchanged = initialized == 42;
    big_static[0] = 1;
    _exit(unchanged ? 0 : 1);
  }
  initialized = me;
  int status = -1;
  EXPECT(waitpid(child, &status, 0) == child && status == 0 && big_static[0] == 0);
  shmem_barrier_all();
  EXPECT(shmem_g(&initialized, right) == right);
}

enum { kPart = 1 << 16 };
static volatile char advised[3 * kPart] __attribute__((aligned(kPart)));
static volatile char preset[kPart] __attribute__((aligned(kPart))) = {5};

static void drop_own_pages(void) {
  char* middle = (char*)advised + kPart;
  advised[0] = advised[kPart] = advised[2 * kPart - 1] = advised[2 * kPart] = 1;
  EXPECT(madvise(middle + 1, kPart, MADV_DONTNEED) == -1 && advised[2 * kPart - 1] == 1);
  EXPECT(madvise(middle, kPart - 1, MADV_DONTNEED) == 0);
  EXPECT(advised[0] && !advised[kPart] && !advised[2 * kPart - 1] && advised[2 * kPart]);
  advised[kPart] = 1;
  EXPECT(mprotect(middle, kPart, PROT_NONE) == 0);
  EXPECT(syscall(SYS_madvise, middle, (size_t)kPart, MADV_DONTNEED) == 0);
  EXPECT(mprotect(middle, kPart, PROT_READ | PROT_WRITE) == 0 && advised[kPart] == 0);
  preset[0] = preset[1] = 1;
  EXPECT(madvise((char*)preset, kPart, MADV_DONTNEED) == 0 && preset[0] == 5 && preset[1] == 0);
}

RAW_CASE(dropped_statics_get_their_first_values) {
  drop_own_pages();
  for (int round = 0; round < 2; round++) {
    start();
    shmem_p((char*)&advised[kPart + 1], 1, right);
    shmem_barrier_all();
    drop_own_pages();
    shmem_barrier_all();
    EXPECT(shmem_g((char*)&advised[kPart + 1], right) == 0 && shmem_g((char*)preset, right) == 5);
    shmem_barrier_all();
    shmem_p((char*)&advised[kPart], 9, right);
    shmem_barrier_all();
    const pid_t child = fork();
    if (child == 0) {
      drop_own_pages();
      _exit(0);
    }
    int status = -1;
    EXPECT(waitpid(child, &status, 0) == child && status == 0 && advised[kPart] == 9);
    shmem_finalize();
    drop_own_pages();
  }
}

static size_t resident_bytes(char* start, size_t bytes) {
  const size_t page = getpagesize();
  size_t resident = 0;
  for (char* at = start - (uintptr_t)start % page; at < start + bytes; at += page) {
    unsigned char state = 0;
    EXPECT(mincore(at, 1, &state) == 0);
    resident += state & 1 ? page : 0;
  }
  return resident;
}

/* Neither a fork nor a second start may fill them in. */
RAW_CASE(statics_cost_only_what_is_touched) {
  setenv("LANDFALL_HEAP", "1MiB", 1);
  for (char round = 1; round <= 2; round++) {
    start();
    shmem_p(&big_static[round * kMiB], round, right);
    shmem_barrier_all();
    int status = -1;
    const pid_t child = fork();
    if (child == 0) _exit(big_static[kMiB] == 1 ? 0 : 1);
    EXPECT(waitpid(child, &status, 0) == child && status == 0);
    EXPECT(big_static[round * kMiB] == round);
    EXPECT(resident_bytes(big_static + 4 * kMiB, 2 * kMiB) == 0);
    shmem_finalize();
  }
}
