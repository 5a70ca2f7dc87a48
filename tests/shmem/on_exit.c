/* Handlers of on_exit keep their place and get the status, and a second exit takes none. */
#include <pthread.h>
#include <semaphore.h>
#include <shmem.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static sem_t has_begun;
static pthread_t first_thread;

static void first(void) {
  printf("first ");
  sem_post(&has_begun);
  usleep(300000);
}

static void second(int status, void* unused) {
  (void)unused;
  printf("%s %d ", pthread_equal(pthread_self(), first_thread) ? "second" : "taken", status);
}

static void third(void) { puts("third"); }

static void* exit_too(void* unused) {
  (void)unused;
  sem_wait(&has_begun);
  exit(0);
}

int main(void) {
  pthread_t thread;
  first_thread = pthread_self();
  shmem_init();
  if (sem_init(&has_begun, 0, 0) != 0 || atexit(third) != 0 || on_exit(second, NULL) != 0 ||
      atexit(first) != 0 || pthread_create(&thread, NULL, exit_too, NULL) != 0) {
    return 2;
  }
  shmem_global_exit(7);
}
