/* Whether lf_array was given one of the compiler's temporaries. Such a one lies in the caller's
   frame, or is freed as soon as lf_array returns. */
#include <errno.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>

#include "mapped.h"

bool lf_fortran_is_on_stack(const void* data) {
  pthread_attr_t attributes;
  if (pthread_getattr_np(pthread_self(), &attributes) != 0) return false;
  void* stack = NULL;
  size_t bytes = 0;
  pthread_attr_getstack(&attributes, &stack, &bytes);
  pthread_attr_destroy(&attributes);
  return (uintptr_t)data - (uintptr_t)stack < bytes;
}

/* Never true of a living variable: malloc hands out none of its bytes. It does, as a rule, hand out
   the block of this size that it has just got back. */
bool lf_fortran_is_freed(const void* data, size_t bytes) {
  const uintptr_t start = (uintptr_t)data;
  if (bytes == 0) return false;
  if (!is_mapped(start + bytes - 1)) return errno == ENOMEM;
  /* The C library unmaps any larger block. */
  if (bytes > (size_t)32 << 20) return false;
  /* A small one may wait behind a full cache of seven. */
  enum { SMALL = 1024, TRIES = 8 };
  void* volatile blocks[TRIES];
  const int tries = bytes <= SMALL ? TRIES : 1;
  bool is_handed_out = false;
  for (int i = 0; i < tries; ++i) {
    blocks[i] = malloc(bytes);
    const uintptr_t taken = (uintptr_t)blocks[i];
    is_handed_out = is_handed_out || (taken != 0 && taken < start + bytes && start < taken + bytes);
  }
  for (int i = tries; i-- > 0;) free(blocks[i]);
  return is_handed_out;
}
