/* The job ends between two parallel loops, while the pool spins. */
#include <shmem.h>
#include <stdio.h>
#include <stdlib.h>

static int threads;

static void report(void) { printf("an exit handler saw %d threads\n", threads); }

int main(void) {
  shmem_init();
  if (atexit(report) != 0) return 2;
#pragma omp parallel num_threads(2) reduction(+ : threads)
  threads += 1;
  shmem_global_exit(0);
}
