/* A second thread fails without `stat` while the first one's STOP runs the exit handlers. */
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

void fail_without_stat(void);

static sem_t has_begun;
static pid_t second;

static void* fail_too(void* unused) {
  second = gettid();
  sem_post(&has_begun);
  fail_without_stat();
  return unused;
}

static int is_asleep(pid_t thread) {
  char text[256];
  snprintf(text, sizeof text, "/proc/self/task/%d/stat", thread);
  FILE* file = fopen(text, "r");
  if (file == NULL) abort();
  char state = 0;
  const int fields = fscanf(file, "%*s %*s %c", &state);
  fclose(file);
  return fields == 1 && state == 'S';
}

static void outlast_second_failure(void) {
  pthread_t thread;
  if (sem_init(&has_begun, 0, 0) != 0 || pthread_create(&thread, NULL, fail_too, NULL) != 0)
    abort();
  sem_wait(&has_begun);
  while (!is_asleep(second)) usleep(1000);
  puts("the handlers have finished");
}

/* The thread that stops must not wait for itself. */
static void fail_again(void) { fail_without_stat(); }

int main(void) {
  atexit(outlast_second_failure);
  atexit(fail_again);
  fail_without_stat();
}
