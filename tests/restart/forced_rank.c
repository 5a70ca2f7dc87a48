/* A model that tests build again while it runs. Its forcing is FORCING and that of its library.
   The first attempt waits for good after its checkpoint. */

#include <landfall/landfall.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int forcing_of_library(void);

#ifdef IS_LIBRARY
int forcing_of_library(void) { return FORCING; }
#else
int main(void) {
  lf_job* job = NULL;
  int field = 0;
  uint64_t step = 0;
  const lf_named_array state = {.name = "field", .array = {.data = &field, .bytes = sizeof field}};
  if (lf_join(&job) != LF_OK || lf_restore_named(job, &step, &state, 1, NULL) != LF_OK) {
    fprintf(stderr, "%s\n", lf_last_error()->message);
    return 1;
  }
  field += 10 * FORCING + forcing_of_library();
  if (lf_checkpoint_named(job, step + 1, &state, 1) != LF_OK) return 1;
  fprintf(stderr, "field %d on %d nodes\n", field, lf_nodes(job));
  while (step == 0) {
    if (lf_barrier(lf_world(job)) != LF_OK) return 1;
    usleep(10000);
  }
  return lf_leave(job) != LF_OK;
}
#endif
