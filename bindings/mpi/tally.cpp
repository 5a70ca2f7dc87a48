#include "tally.hpp"

#include <fmt/format.h>

#include <numeric>
#include <vector>

#include "failure.hpp"

namespace landfall::mpi {

void Tally::count(Pattern pattern, bool carried, int rank) {
  if (rank != 0) return;
  ++made_.at(static_cast<std::size_t>(pattern));
  if (carried) ++carried_.at(static_cast<std::size_t>(pattern));
}

std::string Tally::summary(MPI_Comm world) const {
  std::vector<std::uint64_t> carried(carried_.begin(), carried_.end());
  std::vector<std::uint64_t> made(made_.begin(), made_.end());
  check(PMPI_Allreduce(MPI_IN_PLACE, carried.data(), carried.size(), MPI_UINT64_T, MPI_SUM, world));
  check(PMPI_Allreduce(MPI_IN_PLACE, made.data(), made.size(), MPI_UINT64_T, MPI_SUM, world));

  std::string line = fmt::format("landfall: carried {} of {} MPI calls",
                                 std::reduce(carried.begin(), carried.end()),
                                 std::reduce(made.begin(), made.end()));
  for (std::size_t i = 0; i < made.size(); ++i) {
    if (made[i] > 0) line += fmt::format(", {} {} of {}", kCallNames.at(i), carried[i], made[i]);
  }
  return line + '\n';
}

}  // namespace landfall::mpi
