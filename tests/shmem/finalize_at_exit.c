/* An exit handler calls MPI_Finalize. PE 0 is killed, unless it is alone and ends the job. */
#include <mpi.h>
#include <shmem.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

static void finalize(void) {
  MPI_Finalize();
  puts("MPI has ended");
}

int main(int argc, char** argv) {
  static int others = 0;
  MPI_Init(&argc, &argv);
  if (atexit(finalize) != 0) return 2;
  shmem_init();
  if (shmem_n_pes() == 1) shmem_global_exit(0);
  if (shmem_my_pe() == 0) {
    shmem_wait_until(&others, SHMEM_CMP_EQ, shmem_n_pes() - 1);
    raise(SIGKILL);
  }
  shmem_atomic_inc(&others, 0);
  shmem_barrier_all();
}
