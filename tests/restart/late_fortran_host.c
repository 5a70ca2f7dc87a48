// Loads a Fortran model after the library, lets it write, and ends without flushing anything.
//
//   late_fortran_host MODEL [PLUGIN]
//
// The plugin's constructor takes the checkpoint. Without one, another thread loads and unloads the
// model again and again during many checkpoints.
#include <dlfcn.h>
#include <landfall/landfall.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>

static void* write_in(const char* path) {
  void* const model = dlopen(path, RTLD_NOW);
  void* const symbol = model != NULL ? dlsym(model, "write_within_line") : NULL;
  if (symbol == NULL) _Exit(EXIT_FAILURE);
  void (*write_within_line)(void) = NULL;
  memcpy((void*)&write_within_line, (const void*)&symbol, sizeof symbol);
  write_within_line();
  return model;
}

static void* load_and_unload(void* path) {
  while (dlclose(write_in(path)) == 0) continue;
  _Exit(EXIT_FAILURE);
}

int main(int count, char** arguments) {
  if (count == 3) {
    write_in(arguments[1]);
    _Exit(dlopen(arguments[2], RTLD_NOW) == NULL);
  }
  lf_job* job = NULL;
  pthread_t loader;
  if (lf_join(&job) != LF_OK || pthread_create(&loader, NULL, load_and_unload, arguments[1]) != 0)
    return EXIT_FAILURE;
  for (uint64_t step = 1; step <= 100; ++step) {
    if (lf_checkpoint(job, step, NULL, 0) != LF_OK) _Exit(EXIT_FAILURE);
  }
  _Exit(lf_leave(job) != LF_OK);
}
