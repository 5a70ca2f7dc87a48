#pragma once

#include <mpi.h>

#include <array>
#include <cstdint>

#include "operation.hpp"

namespace landfall::mpi {

/// The LANDFALL_MPI_ variables.
struct Options {
  /// Collective. Rank 0's hold for all, since members must leave a call to MPI together.
  static Options from_environment(MPI_Comm world);

  bool leaves(Operation operation) const { return left.at(static_cast<std::size_t>(operation)); }

  bool report = false;
  // Both are off by default, since a call that MPI runs has no deadline for a silent rank. Turn
  // them on for calls that the report shows to be slower when carried: journal/mpi-preload.md.
  std::array<bool, kOperations.size()> left{};
  std::uint64_t least_block_bytes = 0;
};

}  // namespace landfall::mpi
