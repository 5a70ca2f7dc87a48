/* PE 0 ends the job from an error handler of MPI, while MPICH holds its lock. */
#include <mpi.h>
#include <shmem.h>

/* NOLINTNEXTLINE(readability-non-const-parameter) */
static void give_up(MPI_Comm* communicator, int* code, ...) {
  shmem_global_exit(*communicator == MPI_COMM_WORLD && *code != MPI_SUCCESS ? 5 : 2);
}

int main(void) {
  int level = 0;
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
  shmem_init();
  MPI_Comm_create_errhandler(give_up, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
  if (shmem_my_pe() == 0) MPI_Send(&level, 1, MPI_INT, shmem_n_pes(), 0, MPI_COMM_WORLD);
  shmem_barrier_all();
}
