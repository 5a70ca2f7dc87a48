/* Rank 0 waits for very many requests while rank 1 is paused. It must have its error within 5 s,
 * less the time for which it lacked a core. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kRequests = 100000, kWords = 64 };
static MPI_Request requests[kRequests];
static int out[kRequests][2][kWords], in[kRequests][2][kWords];

static double own_time(void) {
  char times[100] = "0 0";
  FILE* file = fopen("/proc/thread-self/schedstat", "r");
  if (file != NULL && (fgets(times, sizeof times, file) == NULL || fclose(file) != 0)) abort();
  return MPI_Wtime() - strtod(times + strcspn(times, " "), NULL) / 1e9;
}

int main(void) {
  int rank = 0;
  int victim = getpid();
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (int i = 0; rank == 0 && i < kRequests; ++i)
    MPI_Ialltoall(out[i], kWords, MPI_INT, in[i], kWords, MPI_INT, MPI_COMM_WORLD, &requests[i]);
  MPI_Sendrecv_replace(&victim, 1, MPI_INT, 1 - rank, 0, 1 - rank, 0, MPI_COMM_WORLD,
                       MPI_STATUS_IGNORE);
  if (rank == 1) _exit(raise(SIGSTOP));
  const double began = own_time();
  const int code = MPI_Waitall(kRequests, requests, MPI_STATUSES_IGNORE);
  const double took = own_time() - began;
  FILE* verdict = fopen("many-requests", "w");
  fprintf(verdict, "%s: %.1f s\n", code != MPI_SUCCESS && took < 5 ? "in time" : "wrong", took);
  fclose(verdict);
  kill(victim, SIGCONT);
  _exit(1);
}
