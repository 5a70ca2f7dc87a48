/* Every PE has an idle thread, and PE 0 fails. Each other PE says whether its exit handler ran
 * while PE 0 was still there, since mpirun kills them all once that is gone. */
#include <pthread.h>
#include <semaphore.h>
#include <shmem.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static sem_t work;
static _Atomic int worker = 0;
static int first_process = 0;

static void* idle(void* nothing) {
  worker = gettid();
  sem_wait(&work);
  return nothing;
}

static int worker_sleeps(void) {
  char text[64];
  snprintf(text, sizeof text, "/proc/self/task/%d/syscall", worker);
  FILE* file = fopen(text, "r");
  if (file == NULL) return 0;
  const int sleeps = fgets(text, sizeof text, file) != NULL && atoi(text) == SYS_futex;
  fclose(file);
  return sleeps;
}

static void save(void) {
  if (kill(first_process, 0) == 0) fclose(fopen("saved-in-time", "w"));
}

int main(void) {
  pthread_t thread = 0;
  if (sem_init(&work, 0, 0) != 0 || pthread_create(&thread, NULL, idle, NULL) != 0) return 2;
  while (!worker_sleeps()) usleep(1000);
  first_process = getpid();
  shmem_init();
  first_process = shmem_g(&first_process, 0);
  if (shmem_my_pe() != 0 && atexit(save) != 0) return 2;
  shmem_barrier_all();
  if (shmem_my_pe() == 0) return 3;
  shmem_barrier_all();
}
