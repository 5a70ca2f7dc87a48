/* An MPI program of which "all" ranks join a job, or only the "first". With "none", it gives up. */

#include <landfall/mpi.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  if (strcmp(argv[1], "none") == 0) {
    MPI_Finalize();
    return 1;
  }
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int joins = rank == 0 || strcmp(argv[1], "all") == 0;
  MPI_Comm model = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, joins, rank, &model);
  lf_job* job = NULL;
  const lf_array state = {&rank, sizeof rank};
  uint64_t step = 0;
  if (joins &&
      (lf_join_mpi(model, &job) != LF_OK || lf_restore(job, &step, &state, 1, NULL) != LF_OK ||
       lf_checkpoint(job, step + 1, &state, 1) != LF_OK || lf_leave(job) != LF_OK))
    return 1;
  MPI_Barrier(MPI_COMM_WORLD);
  puts("forecast");
  return MPI_Finalize();
}
