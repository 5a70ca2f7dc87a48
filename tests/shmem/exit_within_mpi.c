/* PE 0 ends the job with the status in the argument, while the others compute with unflushed
 * output, or with a second argument wait in MPI_Allgather. None calls MPI_Finalize. */
#include <mpi.h>
#include <shmem.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  shmem_init();
  static char buffer[BUFSIZ];
  setvbuf(stdout, buffer, _IOFBF, sizeof buffer);
  if (shmem_my_pe() == 1) puts("the result of PE 1");
  shmem_barrier_all();
  static int is_out_of_calls = 0;
  if (shmem_my_pe() == 1) shmem_atomic_set(&is_out_of_calls, 1, 0);
  int all[64];
  if (argc > 2 && shmem_my_pe() != 0)
    MPI_Allgather(&argc, 1, MPI_INT, all, 1, MPI_INT, MPI_COMM_WORLD);
  while (shmem_my_pe() != 0) pause();
  shmem_wait_until(&is_out_of_calls, SHMEM_CMP_EQ, 1);
  shmem_global_exit(atoi(argv[1]));
}
