/* MPI_Init starts threads, and static variables must be symmetric all the same. */
#include <mpi.h>
#include <shmem.h>

static int from = -1;

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  shmem_init();
  const int me = shmem_my_pe();
  const int pes = shmem_n_pes();
  shmem_p(&from, me, (me + 1) % pes);
  shmem_barrier_all();
  int wrong = from != (me + pes - 1) % pes;
  MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  shmem_finalize();
  MPI_Finalize();
  return wrong;
}
