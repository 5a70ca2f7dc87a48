/* An MPI program for MPICH. After MPI_Finalize, rank 1 may "die", or rank 0 "exec". With "wait",
   its first attempt never ends, and with "abort" it gives up. With "outlive", rank 1 dies while
   rank 0 is still in MPI_Finalize.
   As MPICH 5 does, it tells the launcher of MPI_Finalize only at exit. */

#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static const char kRequest[] = "cmd=finalize\n";
static int launcher = -1;
static int owes_answer = -1;
static int outlived = 0;

static void finalize(void) {
  char answer = 0;
  syscall(SYS_write, launcher, kRequest, strlen(kRequest));
  syscall(SYS_read, launcher, &answer, 1);
}

/* NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved. */
ssize_t write(int fd, const void* bytes, size_t count) {
  if (count != strlen(kRequest) || memcmp(bytes, kRequest, count) != 0)
    return syscall(SYS_write, fd, bytes, count);
  while (outlived != 0 && kill(outlived, 0) == 0) usleep(10000);
  owes_answer = fd;
  launcher = dup(fd);
  atexit(finalize);
  return (ssize_t)count;
}

ssize_t read(int fd, void* bytes, size_t count) {
  if (fd != owes_answer) return syscall(SYS_read, fd, bytes, count);
  owes_answer = -1;
  return stpncpy(bytes, "cmd=finalize_ack\n", count) - (char*)bytes;
}

int shutdown(int fd, int how) { return launcher < 0 ? (int)syscall(SYS_shutdown, fd, how) : 0; }
/* NOLINTEND(readability-inconsistent-declaration-parameter-name) */

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (strcmp(argv[1], "wait") == 0) {
    fputs("ready\n", stderr);
    while (strcmp(getenv("LANDFALL_RESTARTS"), "0") == 0) usleep(10000);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (strcmp(argv[1], "abort") == 0) {
    MPI_Abort(MPI_COMM_WORLD, 7);
    fputs("has returned\n", stderr);
  }
  int pid = getpid();
  const int outlives = strcmp(argv[1], "outlive") == 0;
  if (outlives) MPI_Bcast(&pid, 1, MPI_INT, 1, MPI_COMM_WORLD);
  if (outlives && rank == 0) outlived = pid;
  MPI_Finalize();
  if (outlives && rank == 1) raise(SIGKILL);
  if (outlives) sleep(3); /* Longer than the test's grace within MPI, and shorter than 5 s. */
  if (rank == 0 && strcmp(argv[1], "exec") == 0) execlp("echo", "echo", "result", NULL);
  if (strcmp(argv[1], "die") == 0) {
    if (rank == 0) fclose(fopen("finalized", "w"));
    while (rank == 1 && access("finalized", F_OK) != 0) usleep(10000);
    if (rank == 1) {
      unlink("finalized"); /* Or in the next attempt this rank would not wait. */
      raise(SIGKILL);
    }
    sleep(2); /* Far longer than the grace of a rank within MPI. */
  }
  if (rank == 0) puts("result");
  return 0;
}
