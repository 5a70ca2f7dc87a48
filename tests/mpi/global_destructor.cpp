// Ends MPI from the destructor of a global, which runs after those of everything that MPI_Init
// loaded. One rank is late enough for the others to look for a deadlock.

#include <mpi.h>
#include <unistd.h>

#include <vector>

#include "world.hpp"

namespace {

void fail_and_gather() {
  const int rank = rank_in(MPI_COMM_WORLD);
  std::vector<int> ranks(size_of(MPI_COMM_WORLD));
  MPI_Allgather(&rank, -1, MPI_INT, ranks.data(), 1, MPI_INT, MPI_COMM_WORLD);
  MPI_Allgather(&rank, 1, MPI_INT, ranks.data(), 1, MPI_INT, MPI_COMM_WORLD);
}

struct Guard {
  ~Guard() {
    fail_and_gather();
    MPI_Finalize();
  }
} guard;

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  fail_and_gather();
  if (rank_in(MPI_COMM_WORLD) == 0) sleep(2);
}
