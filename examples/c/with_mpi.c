/* An MPI program that hands one exchange to Landfall. The communicator numbers the ranks backwards,
 * to show that they keep its numbers.
 *   mpicc with_mpi.c $(pkg-config --cflags --libs landfall) -o with_mpi
 *   mpirun -np 4 ./with_mpi */
#include <landfall/mpi.h>
#include <stdio.h>
#include <stdlib.h>

static void require(bool success) {
  if (success) return;
  fprintf(stderr, "%s\n", lf_last_error()->message);
  exit(MPI_Abort(MPI_COMM_WORLD, 1));
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm backwards = MPI_COMM_NULL;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &backwards);
  MPI_Comm_rank(backwards, &rank);

  lf_job* job = NULL;
  require(lf_join_mpi(backwards, &job) == LF_OK);
  const int ranks = lf_size(job);
  int* all = lf_allocate(job, ranks, sizeof *all);
  require(all != NULL);
  require(lf_allgather(lf_world(job), &rank, all, sizeof rank) == LF_OK);

  int wrong = 0;
  for (int source = 0; source < ranks; ++source) wrong += all[source] != source;
  require(lf_leave(job) == LF_OK);

  MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_SUM, backwards);
  if (rank == 0) printf("%d ranks, %d wrong\n", ranks, wrong);
  MPI_Comm_free(&backwards);
  MPI_Finalize();
  return wrong != 0;
}
