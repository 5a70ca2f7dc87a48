/* A program's own procedure may plan on a dummy that is the compiler's copy. That shows only once
   the procedure has returned, so the arrays of a plan are looked at again at its first use. */
#include <pthread.h>
#include <search.h>
#include <stdint.h>
#include <stdlib.h>

#include "lifetime.h"

struct planned_arrays {
  const void *plan, *send, *receive;
  size_t send_bytes, receive_bytes;
  bool are_freed;
};

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static void* unproven; /* A tree of the plans that are unused or refused. */

static int by_plan(const void* one, const void* other) {
  const uintptr_t left = (uintptr_t)((const struct planned_arrays*)one)->plan;
  const uintptr_t right = (uintptr_t)((const struct planned_arrays*)other)->plan;
  return (left > right) - (left < right);
}

static struct planned_arrays* find(const void* plan) {
  struct planned_arrays** found = tfind(&(struct planned_arrays){.plan = plan}, &unproven, by_plan);
  return found == NULL ? NULL : *found;
}

static void drop(struct planned_arrays* arrays) {
  if (arrays != NULL) tdelete(arrays, &unproven, by_plan);
  free(arrays);
}

void lf_fortran_note_plan(const void* plan, const void* send, size_t send_bytes,
                          const void* receive, size_t receive_bytes) {
  pthread_mutex_lock(&mutex);
  drop(find(plan)); /* lf_leave may have freed another plan at this address. */
  struct planned_arrays* arrays = malloc(sizeof *arrays);
  if (arrays != NULL) {
    *arrays = (struct planned_arrays){plan, send, receive, send_bytes, receive_bytes, false};
    if (tsearch(arrays, &unproven, by_plan) == NULL) free(arrays);
  }
  pthread_mutex_unlock(&mutex);
}

void lf_fortran_forget_plan(const void* plan) {
  pthread_mutex_lock(&mutex);
  drop(find(plan));
  pthread_mutex_unlock(&mutex);
}

bool lf_fortran_has_freed_array(const void* plan) {
  pthread_mutex_lock(&mutex);
  struct planned_arrays* arrays = find(plan);
  const bool are_freed =
      arrays != NULL &&
      (arrays->are_freed || lf_fortran_is_freed(arrays->send, arrays->send_bytes) ||
       lf_fortran_is_freed(arrays->receive, arrays->receive_bytes));
  if (are_freed) {
    arrays->are_freed = true; /* The next look might miss it. */
  } else {
    drop(arrays);
  }
  pthread_mutex_unlock(&mutex);
  return are_freed;
}
