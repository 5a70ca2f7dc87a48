/* A plugin whose constructor, which holds the loader's lock, waits for a thread's checkpoint. */
#include <landfall/landfall.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

static void* save(void* nothing) {
  lf_job* job = NULL;
  int state = 1;
  const lf_array array = {&state, sizeof state};
  if (lf_join(&job) != LF_OK || lf_checkpoint(job, 1, &array, 1) != LF_OK || lf_leave(job) != LF_OK)
    _exit(EXIT_FAILURE);
  return nothing;
}

__attribute__((constructor)) static void await_checkpoint(void) {
  pthread_t saver;
  if (pthread_create(&saver, NULL, save, NULL) != 0) _exit(EXIT_FAILURE);
  pthread_join(saver, NULL);
}
