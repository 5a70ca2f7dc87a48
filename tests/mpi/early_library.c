/* Uses MPI from a library's constructor, which runs before those of a preloaded library. */
#include <mpi.h>
#include <stddef.h>

int last_rank(void);

#ifdef PROGRAM
int main(void) { return last_rank() != 5; }
#else
static int ranks[6];

int last_rank(void) { return ranks[5]; }

__attribute__((constructor)) static void gather(void) {
  int rank = 0;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Allgather(&rank, 1, MPI_INT, ranks, 1, MPI_INT, MPI_COMM_WORLD);
  MPI_Finalize();
}
#endif
