/* One rank revokes a communicator while the others wait in an all-to-all on it. */
#include <mpi.h>
/* It needs the types of the one above. */
#include <mpi-ext.h>

#ifdef MPIX_ERR_REVOKED /* Open MPI 4, which the linter reads it with, has no ULFM. */
enum { kMostRanks = 16 };

static int exchange(MPI_Comm communicator) {
  int send[kMostRanks] = {0};
  int receive[kMostRanks];
  int error_class = 0;
  MPI_Error_class(MPI_Alltoall(send, 1, MPI_INT, receive, 1, MPI_INT, communicator), &error_class);
  return error_class;
}

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Comm all = MPI_COMM_NULL;
  MPI_Comm mended = MPI_COMM_NULL;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &all);
  MPI_Comm_set_errhandler(all, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) MPIX_Comm_revoke(all);
  if (rank != 0 && exchange(all) != MPIX_ERR_REVOKED) MPI_Abort(MPI_COMM_WORLD, 1);
  MPIX_Comm_shrink(all, &mended);
  if (exchange(mended) != MPI_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 2);
  return MPI_Finalize();
}
#endif
