/* A job's failure reaches all threads of a rank at once. If two of them STOP, the second ends the
   process while the first is still flushing the units. */
#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

/* Recursive, since an exit handler may make a call that fails. Never unlocked. */
static pthread_mutex_t stopping = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;

static void await_turn(void) {
  /* An exit handler may be waiting for this thread. */
  enum { LONGEST_WAIT_SECONDS = 60 };
  if (pthread_mutex_trylock(&stopping) == 0) return;
  struct timespec left = {.tv_sec = LONGEST_WAIT_SECONDS};
  while (nanosleep(&left, &left) != 0) continue;
}

void* lf_fortran_flush_errors(void* unused);

/* So that the message follows what the program has written there. Another thread does it, since
   this one holds the unit's lock if the call is in a WRITE's list. */
static void flush_errors(void) {
  pthread_t flusher;
  if (pthread_create(&flusher, NULL, lf_fortran_flush_errors, NULL) != 0) return;
  struct timespec deadline;
  clock_gettime(CLOCK_REALTIME, &deadline);
  deadline.tv_sec += 1;
  pthread_timedjoin_np(flusher, NULL, &deadline);
}

void lf_fortran_prepare_stop(const char* message) {
  await_turn();
  flush_errors();
  dprintf(STDERR_FILENO, "%s\n", message);
}
