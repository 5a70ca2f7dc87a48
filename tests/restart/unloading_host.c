/* Unloads a Fortran model during a checkpoint's flush, and fails if libgfortran closes its units
   before that has ended. With PLUGIN, this is a slow destructor within that model. */

void hold_loader(void);

#ifdef PLUGIN

__attribute__((destructor)) static void unload(void) { hold_loader(); }

#else

#include <dlfcn.h>
#include <landfall/landfall.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_bool is_unloading, is_flushing;

void hold_loader(void) {
  is_unloading = true;
  while (!is_flushing) usleep(1000);
}

/* NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's are reserved. */
ssize_t write(int fd, const void* bytes, size_t count) {
  if (count >= 8 && memcmp(bytes, "buffered", 8) == 0) {
    if (atomic_exchange(&is_flushing, true)) {
      fputs("libgfortran closes the unit during its flush\n", stderr);
      _Exit(EXIT_FAILURE);
    }
    usleep(500000); /* Time for what must not happen. */
  }
  return syscall(SYS_write, fd, bytes, count);
}

static void* unload(void* model) {
  dlclose(model);
  return NULL;
}

int main(int count, char** arguments) {
  lf_job* job = NULL;
  if (lf_join(&job) != LF_OK) return EXIT_FAILURE;
  void* const model = dlopen(arguments[count - 1], RTLD_NOW);
  void* const symbol = model != NULL ? dlsym(model, "write_within_line") : NULL;
  if (symbol == NULL) return EXIT_FAILURE;
  void (*write_within_line)(void) = NULL;
  memcpy((void*)&write_within_line, (const void*)&symbol, sizeof symbol);
  write_within_line();
  pthread_t unloader;
  if (pthread_create(&unloader, NULL, unload, model) != 0) return EXIT_FAILURE;
  while (!is_unloading) usleep(1000);
  if (lf_checkpoint(job, 1, NULL, 0) != LF_OK || !is_flushing) _Exit(EXIT_FAILURE);
  pthread_join(unloader, NULL);
  return lf_leave(job) != LF_OK;
}

#endif
