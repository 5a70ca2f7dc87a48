// Uses MPI and the PMIx bootstrap in one process, in the order that the arguments give.

#include <mpi.h>

#include <cstdio>
#include <string>
#include <string_view>

#include "landfall/bootstrap.hpp"

namespace {

bool gather_works(int& rank) {
  const auto bootstrap = landfall::detect_bootstrap();
  rank = bootstrap->rank();
  const auto all = bootstrap->allgather(std::to_string(rank));
  for (int other = 0; other < bootstrap->size(); ++other) {
    if (all.at(other) != std::to_string(other)) return false;
  }
  return all.size() > 1;
}

bool mpi_works(int& rank) {
  int size = 0;
  int sum = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  return size > 1 && sum == size * (size - 1) / 2;
}

}  // namespace

int main(int argc, char** argv) {
  int rank = -1;
  int mpi_rank = -2;
  for (int index = 1; index < argc; ++index) {
    const std::string_view step = argv[index];
    if (step == "init") MPI_Init(nullptr, nullptr);
    if (step == "finalize") MPI_Finalize();
    if (step == "mpi" && !mpi_works(mpi_rank)) return 1;
    if (step == "gather" && !gather_works(rank)) return 1;
  }
  std::printf("rank %d is MPI rank %d\n", rank, mpi_rank);
  return rank == mpi_rank ? 0 : 1;
}
