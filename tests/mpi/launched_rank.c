/* A plain MPI program that takes the steps that its arguments name. STEP@R is for rank R alone. */

#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void describe(int rank) {
  int ranks = 0;
  int neighbours = 0;
  int sum = 0;
  MPI_Comm node = MPI_COMM_NULL;
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Comm_size(node, &neighbours);
  MPI_Comm_free(&node);
  MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  int in_mpi = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &in_mpi);
  printf("%d is rank %d of %d, %d on its node, sum %d\n", rank, in_mpi, ranks, neighbours, sum);
}

/* Only its error ends this. */
static void gather_for_ever(MPI_Comm communicator) {
  int all[64];
  while (MPI_Allgather(MPI_IN_PLACE, 1, MPI_INT, all, 1, MPI_INT, communicator) == MPI_SUCCESS)
    usleep(10000);
  puts("got the error");
}

/* It stays open, and so does the file layer's copy of the world. */
static void write_file(int rank) {
  MPI_File file = MPI_FILE_NULL;
  MPI_File_open(MPI_COMM_WORLD, "ranks", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  MPI_File_write_at_all(file, (MPI_Offset)sizeof rank * rank, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
}

/* Makes it a full pipe that nobody reads. */
static void clog_stderr(void) {
  int ends[2];
  if (pipe(ends) != 0) abort();
  fcntl(ends[1], F_SETFL, O_NONBLOCK);
  while (write(ends[1], ".", 1) == 1) continue;
  fcntl(ends[1], F_SETFL, 0);
  dup2(ends[1], STDERR_FILENO);
}

static void take(const char* step, int rank) {
  static MPI_Comm communicator = MPI_COMM_WORLD;
  if (!strcmp(step, "init")) MPI_Init(NULL, NULL);
  if (!strcmp(step, "describe")) describe(rank);
  if (!strcmp(step, "dup")) MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
  if (!strcmp(step, "handle")) MPI_Comm_set_errhandler(communicator, MPI_ERRORS_RETURN);
  if (!strcmp(step, "unhandle")) MPI_Comm_set_errhandler(communicator, MPI_ERRORS_ARE_FATAL);
#if defined(MPI_ERRORS_ABORT) && defined(OPEN_MPI) /* MPICH 4.0 crashes on it. */
  if (!strcmp(step, "aborting")) MPI_Comm_set_errhandler(communicator, MPI_ERRORS_ABORT);
#endif
  if (!strcmp(step, "clog")) clog_stderr();
  if (!strcmp(step, "write")) write_file(rank);
  if (!strcmp(step, "gather")) gather_for_ever(communicator);
  if (!strcmp(step, "receive"))
    MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (!strcmp(step, "note")) fputs("a result", fopen("notes", "w"));
  if (!strcmp(step, "await")) {
    while (access("go", F_OK) != 0) usleep(10000);
  }
  if (!strcmp(step, "abort")) printf("MPI_Abort returned %d\n", MPI_Abort(MPI_COMM_WORLD, 7));
  if (!strcmp(step, "abort256")) MPI_Abort(MPI_COMM_WORLD, 256);
  if (!strcmp(step, "die")) raise(SIGKILL);
  if (!strcmp(step, "stop")) raise(SIGSTOP);
  if (!strcmp(step, "exit")) exit(0);
  if (!strcmp(step, "finalize")) MPI_Finalize();
  fflush(stdout);
}

int main(int argc, char** argv) {
  const char* launched_as = getenv("LANDFALL_RANK");
  const int rank = launched_as ? atoi(launched_as) : 0;
  for (int index = 1; index < argc; ++index) {
    char* only = strchr(argv[index], '@');
    if (only) *only++ = '\0';
    if (!only || atoi(only) == rank) take(argv[index], rank);
  }
  return 0;
}
