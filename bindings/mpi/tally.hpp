#pragma once

#include <mpi.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <string>

#include "landfall/team.hpp"

namespace landfall::mpi {

/// The six calls that the library carries are the first six patterns.
inline constexpr std::array kCallNames = {"MPI_Alltoall",   "MPI_Alltoallv", "MPI_Allgather",
                                          "MPI_Allgatherv", "MPI_Scatter",   "MPI_Scatterv"};
static_assert(static_cast<std::size_t>(Pattern::scatterv) + 1 == kCallNames.size());

inline const char* name_of(Pattern pattern) {
  return kCallNames.at(static_cast<std::size_t>(pattern));
}

/// Counts the calls that were carried and those that were left to MPI.
class Tally {
 public:
  /// Counts on the communicator's rank 0 only, so that the job's total has each call once.
  void count(Pattern pattern, bool carried, int rank);

  /// Collective. One line with the job's totals.
  std::string summary(MPI_Comm world) const;

 private:
  using Counts = std::array<std::atomic<std::uint64_t>, kCallNames.size()>;

  Counts carried_{};
  Counts made_{};
};

}  // namespace landfall::mpi
