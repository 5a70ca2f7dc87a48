/* An exit handler calls MPI_Finalize, for which PE 0 never comes: it is killed, or with an argument
 * computes while the others end the job. */
#include <mpi.h>
#include <shmem.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void say_so(void) { puts("the next handler ran"); }
static void finalize(void) { MPI_Finalize(); }

int main(int argc, char** argv) {
  static int others = 0;
  MPI_Init(&argc, &argv);
  if (atexit(say_so) != 0 || atexit(finalize) != 0) return 2;
  shmem_init();
  if (shmem_my_pe() == 0) {
    shmem_wait_until(&others, SHMEM_CMP_EQ, shmem_n_pes() - 1);
    if (argc == 1) raise(SIGKILL);
    shmem_atomic_inc(&others, 1);
    for (;;) pause();
  }
  shmem_atomic_inc(&others, 0);
  shmem_wait_until(&others, SHMEM_CMP_EQ, 1);
  shmem_global_exit(0);
}
