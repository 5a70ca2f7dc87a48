/* A thread forks during shmem_init, and the allocator keeps its lock over a fork, as jemalloc does.
 */
#include <pthread.h>
#include <shmem.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static pthread_mutex_t allocator = PTHREAD_MUTEX_INITIALIZER;
static int done;

static void lock(void) { pthread_mutex_lock(&allocator); }
static void unlock(void) { pthread_mutex_unlock(&allocator); }

/* NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): glibc's name. */
void* __libc_malloc(size_t bytes);

__attribute__((visibility("default"))) void* malloc(size_t size) {
  lock();
  unlock();
  return __libc_malloc(size);
}

static void* fork_until_done(void* unused) {
  while (!__atomic_load_n(&done, __ATOMIC_RELAXED)) {
    if (fork() == 0) _exit(0);
    wait(NULL);
  }
  return unused;
}

int main(void) {
  pthread_t thread;
  pthread_atfork(lock, unlock, unlock);
  if (pthread_create(&thread, NULL, fork_until_done, NULL) != 0) return 2;
  for (int round = 0; round < 5; round++) {
    shmem_init();
    shmem_finalize();
  }
  __atomic_store_n(&done, 1, __ATOMIC_RELAXED);
  return pthread_join(thread, NULL);
}
