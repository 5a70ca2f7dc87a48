/* PE 0 ends the job between two parallel loops, while the pools spin. The last PE has a handler. */
#include <shmem.h>
#include <stdio.h>
#include <stdlib.h>

static int threads;

static void report(void) { printf("an exit handler saw %d threads\n", threads); }

int main(void) {
  shmem_init();
  if (shmem_my_pe() == shmem_n_pes() - 1 && atexit(report) != 0) return 2;
#pragma omp parallel num_threads(2) reduction(+ : threads)
  threads += 1;
  shmem_barrier_all();
  if (shmem_my_pe() == 0) shmem_global_exit(0);
  shmem_barrier_all();
}
