/* For programs that get liblandfall_shmem only through a library. */
#include <shmem.h>

int library_is_closed;

__attribute__((destructor)) static void close_library(void) { library_is_closed = 1; }

void end_job(int status);
void end_job(int status) {
  shmem_init();
  shmem_global_exit(status);
}
