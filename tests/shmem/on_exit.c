/* Handlers of on_exit keep their place and get the status, and a second exit takes none. */
#include <dlfcn.h>
#include <err.h>
#include <pthread.h>
#include <semaphore.h>
#include <shmem.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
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

static void register_handlers(void) {
  if (atexit(third) != 0 || on_exit(second, NULL) != 0 || atexit(first) != 0) exit(2);
}

static void exit_with_next_status(int status, void* unused) {
  (void)unused;
  exit(status + 1);
}

static void* exit_too(void* how) {
  sem_wait(&has_begun);
  if (strcmp(how, "errx") == 0) errx(0, "the C library calls exit");
  exit(0);
}

static void* end_job(void* unused) {
  (void)unused;
  first_thread = pthread_self();
  shmem_init();
  register_handlers();
  shmem_global_exit(7);
}

int main(int argc, char** argv) {
  pthread_t thread;
  if (argc < 2 || sem_init(&has_begun, 0, 0) != 0) return 2;
  if (strcmp(argv[1], "load") == 0) return dlopen(argv[2], RTLD_NOW | RTLD_NODELETE) ? 7 : 2;
  if (strcmp(argv[1], "return") == 0) {
    if (pthread_create(&thread, NULL, end_job, NULL) != 0) return 2;
    sem_wait(&has_begun);
    return 0;
  }
  first_thread = pthread_self();
  const int is_early = strcmp(argv[1], "errx") == 0;
  if (is_early) register_handlers();
  shmem_init();
  if (!is_early) register_handlers();
  if (strcmp(argv[1], "no_global_exit") == 0) return 7;
  if (strcmp(argv[1], "nested") == 0) {
    for (int i = 0; i < 4; i++) on_exit(exit_with_next_status, NULL);
    shmem_global_exit(3);
  }
  if (pthread_create(&thread, NULL, exit_too, argv[1]) != 0) return 2;
  shmem_global_exit(7);
}
