/* A model on rank 0, and its server. Both wait "within" its job, or "after" it. */

#include <landfall/mpi.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void await_go(void) {
  puts("ready");
  fflush(stdout);
  while (access("go", F_OK) != 0) poll(NULL, 0, 10);
}

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  lf_job* job = NULL;
  if (rank == 0 && lf_join_mpi(MPI_COMM_SELF, &job) != LF_OK) return 1;
  if (strcmp(argv[1], "within") == 0) await_go();
  if (rank == 0 && lf_leave(job) != LF_OK) return 1;
  if (strcmp(argv[1], "after") == 0) await_go();
  return MPI_Finalize();
}
