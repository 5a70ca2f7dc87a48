/* A `syscall` with few arguments leaves the caller's stack alone, where another thread counts. */
#include <pthread.h>
#include <shmem.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kRounds = 20000000 };

static pthread_t thread;
static atomic_int is_done;

static void* count(void* word) {
  for (long round = 0; round < kRounds; round++) atomic_fetch_add((atomic_long*)word, 1);
  is_done = 1;
  return NULL;
}

/* Its one variable lies where a seventh argument would. */
__attribute__((noinline)) static long count_beside_calls(void) {
  _Alignas(16) atomic_long words[2] = {0, 0};
  if (pthread_create(&thread, NULL, count, words) != 0) return -1;
  while (!is_done) syscall(SYS_getpid);
  pthread_join(thread, NULL);
  return words[0];
}

int main(void) {
  shmem_init();
  const long counted = count_beside_calls();
  printf("%ld of %d\n", counted, kRounds);
  return counted != kRounds;
}
