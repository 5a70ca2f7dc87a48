/* The allocator's state is among the static variables, and the job's own thread allocates. */
#include <shmem.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { kParts = 8 };
static struct {
  long calls;
  char field[1 << 20];
} state[kParts];
static long* true_calls;
static _Thread_local int is_main;

/* NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): glibc's name. */
void* __libc_malloc(size_t bytes);

__attribute__((visibility("default"))) void* malloc(size_t size) {
  /* Long enough to overlap the move of some part. */
  for (int i = 0; true_calls != NULL && !is_main && i < 5000 * kParts; i++) {
    __atomic_fetch_add(&state[i % kParts].calls, 1, __ATOMIC_RELAXED);
    __atomic_fetch_add(true_calls, 1, __ATOMIC_RELAXED);
  }
  return __libc_malloc(size);
}

int main(void) {
  is_main = 1;
  true_calls = mmap(NULL, sizeof(long), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  /* These PEs take longer to move, so the others' votes arrive meanwhile. */
  const char* rank = getenv("LANDFALL_RANK");
  for (int i = 0; i < kParts && rank != NULL && atoi(rank) % 2 == 0; i++) {
    memset(state[i].field, 1, sizeof state[i].field);
  }
  for (int round = 0; round < 5; round++) {
    shmem_init();
    shmem_finalize();
  }
  long calls = 0;
  for (int i = 0; i < kParts; i++) calls += state[i].calls;
  return calls == *true_calls ? 0 : 1;
}
