/* The job ends while an exit handler outlasts the library's look at it. */
#include <shmem.h>
#include <stdlib.h>
#include <unistd.h>

static void write_results(void) { usleep(900000); }

int main(void) {
  shmem_init();
  if (atexit(write_results) != 0) return 2;
  shmem_barrier_all();
  if (shmem_my_pe() == 0) shmem_global_exit(0);
  shmem_barrier_all();
  return 3;
}
