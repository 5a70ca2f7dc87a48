#pragma once

#include <mpi.h>

#include "blocks.hpp"
#include "landfall/exchange.hpp"

namespace landfall::mpi {

/// One rank's arguments to a collective. Each side has a block for every member, or one block, or
/// none where the rank does not use it.
struct Call {
  Blocks send;
  Blocks receive;
  int root = 0;
  bool keeps_own_block = false;  ///< The root of a scatter gave MPI_IN_PLACE.
};

constexpr bool is_scatter(Pattern pattern) {
  return pattern == Pattern::scatter || pattern == Pattern::scatterv;
}

}  // namespace landfall::mpi
