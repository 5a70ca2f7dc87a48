/* A model on all ranks but the last, which is its output server. In the first attempt the server
   raises the signal of argv[1], unless that is 0. With argv[2] it has a job of its own. */

#include <landfall/mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank = 0;
  int size = 0;
  MPI_Comm part = MPI_COMM_NULL;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int serves = rank == size - 1;
  MPI_Comm_split(MPI_COMM_WORLD, serves, rank, &part);
  lf_job* job = NULL;
  if ((!serves || argc > 2) && lf_join_mpi(part, &job) != LF_OK) return 1;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) dprintf(1, "has joined\n");
  if (serves) raise(atoi(argv[1]));
  for (;; usleep(100000)) {
    if (rank == 0) dprintf(1, "step\n");
  }
}
