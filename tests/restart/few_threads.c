/* Preloaded into a job, it refuses a launcher three of four threads once the file "short" exists,
 * as close to ulimit -u. */

#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <string.h>
#include <unistd.h>

/* NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name) */
int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*work)(void*),
                   void* argument) {
  static int calls;
  if (strcmp(program_invocation_short_name, "landfall") == 0 && access("short", F_OK) == 0 &&
      ++calls % 4 != 0)
    return EAGAIN;
  __typeof__(&pthread_create) create = NULL;
  *(void**)&create = dlsym(RTLD_NEXT, "pthread_create");
  return create(thread, attributes, work, argument);
}
