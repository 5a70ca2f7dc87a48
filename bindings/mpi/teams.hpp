#pragma once

#include <mpi.h>

#include <atomic>
#include <cstdint>
#include <optional>

#include "landfall/job.hpp"

namespace landfall::mpi {

/// The team of each communicator. It is made by the first call that needs it and kept in an
/// attribute, so it does not matter how the communicator was made, and it goes when that is freed.
class Teams {
 public:
  explicit Teams(Job& job);

  /// Collective over the intra-communicator the first time. Empty, on all its ranks, if it reaches
  /// beyond MPI_COMM_WORLD.
  const std::optional<Team>& of(MPI_Comm communicator);

 private:
  std::optional<Team> make(MPI_Comm communicator);

  Job& job_;
  int key_ = MPI_KEYVAL_INVALID;
  std::atomic<std::uint64_t> made_ = 0;
};

}  // namespace landfall::mpi
