/* A user's library with a thread that wakes by itself. Its name only begins like one of MPI's. */
#include <pthread.h>
#include <unistd.h>

static void* work(void* nothing) {
  for (;;) sleep(1);
  return nothing;
}

__attribute__((constructor)) static void start_worker(void) {
  pthread_t thread = 0;
  if (pthread_create(&thread, NULL, work, NULL) != 0) _exit(2);
}
