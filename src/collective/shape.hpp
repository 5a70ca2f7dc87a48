#pragma once

#include <vector>

#include "landfall/exchange.hpp"
#include "shm/slot.hpp"

namespace landfall {

/// One side of an exchange on one rank. Offsets count from the start of the caller's buffer.
struct Side {
  Blocks blocks;
  std::vector<Extent> uneven;  ///< Empty if `blocks` says it all.

  Extent of(std::uint32_t member) const {
    return uneven.empty() ? blocks.evenly(member) : uneven[member - blocks.first];
  }
  /// The smallest stretch that holds every block.
  Extent hull() const;
  /// The same blocks with no gaps between them, from offset 0.
  Side packed() const;
};

/// What one rank sends and receives in a collective: all that differs between the patterns.
struct Shape {
  Side send;
  Side receive;
  bool skips_self = false;
  Arguments arguments;
  SizeSignature balance;
};

/// Throws Error(Code::invalid_argument) that names the argument which does not fit.
Shape shape_of(const Exchange& exchange, int member, int members);

}  // namespace landfall
