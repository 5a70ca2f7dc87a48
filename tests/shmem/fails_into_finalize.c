/* PE 0 returns 3 with output in its buffer, and waits in MPI_Finalize while the others compute. */
#include <mpi.h>
#include <shmem.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void finalize(void) { MPI_Finalize(); }

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (atexit(finalize) != 0) return 2;
  shmem_init();
  while (shmem_my_pe() != 0) pause();
  fputs("the cause of the failure\n", fdopen(STDOUT_FILENO, "w"));
  return 3;
}
