/* Whether a call was given one of the compiler's temporaries. Such a one lies in the caller's
   frame, or is freed as soon as the call returns. */
#include "lifetime.h"

#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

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

static bool is_in_heap(uintptr_t address) {
  FILE* maps = fopen("/proc/thread-self/maps", "re");
  if (maps == NULL) return false;
  bool found = false;
  char* line = NULL;
  for (size_t room = 0; !found && getline(&line, &room, maps) > 0;) {
    char* rest = line; /* "start-end ... name", with the name from memory.cpp. */
    const uintptr_t start = strtoull(rest, &rest, 16);
    const uintptr_t end = strtoull(rest + 1, &rest, 16);
    found = start <= address && address < end && strstr(rest, "/memfd:landfall-heap") != NULL;
  }
  free(line);
  fclose(maps);
  return found;
}

bool lf_fortran_is_lasting(const void* data) {
  Dl_info object;
  /* A thread may have been given a static array as its stack. */
  return (dladdr(data, &object) != 0 || is_in_heap((uintptr_t)data)) &&
         !lf_fortran_is_on_stack(data);
}

/* malloc hands out no byte of a living variable. It does, as a rule, hand out the block of this
   size that it has just got back. */
bool lf_fortran_is_freed(const void* data, size_t bytes) {
  const uintptr_t start = (uintptr_t)data;
  if (bytes == 0) return false;
  if (!is_mapped(start + bytes - 1)) return errno == ENOMEM;
  /* The C library unmaps any larger block. */
  if (bytes > (size_t)32 << 20) return false;
  /* A small one may wait behind a full cache of seven, and behind the blocks of an earlier look. */
  enum { SMALL = 1024, TRIES = 32 };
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
