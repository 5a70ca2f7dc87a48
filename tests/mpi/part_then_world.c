/* Two ranks are in a job when all join a second. */
#include <landfall/mpi.h>

int main(void) {
  int rank = 0;
  MPI_Comm part = MPI_COMM_NULL;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank < 2, rank, &part);
  lf_job* first = NULL;
  lf_job* second = NULL;
  if (rank < 2 && lf_join_mpi(part, &first) != 0) return 1;
  if (lf_join_mpi(MPI_COMM_WORLD, &second) != 0 || lf_leave(second) != 0) return 1;
  if (first != NULL && lf_leave(first) != 0) return 1;
  return MPI_Finalize();
}
