/* An MPI program that joins a job, and waits for SIGTERM "before" or "after" it leaves that. */

#include <landfall/mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

static sigset_t sigterm;

static void await_sigterm(void) {
  fputs("ready\n", stderr);
  int number = 0;
  sigwait(&sigterm, &number);
}

int main(int argc, char** argv) {
  lf_job* job = NULL;
  sigaddset(&sigterm, SIGTERM);
  sigprocmask(SIG_BLOCK, &sigterm, NULL);
  MPI_Init(&argc, &argv);
  if (lf_join_mpi(MPI_COMM_WORLD, &job) != LF_OK) return 1;
  if (strcmp(argv[1], "before") == 0) await_sigterm();
  if (lf_leave(job) != LF_OK) return 1;
  if (strcmp(argv[1], "after") == 0) await_sigterm();
  return MPI_Finalize();
}
