#pragma once

#include <vector>

#include "collective/packing.hpp"
#include "landfall/exchange.hpp"
#include "shm/slot.hpp"

namespace landfall {

/// One side of an exchange on one rank. Offsets count from the start of the caller's buffer.
struct Side {
  Blocks blocks;
  std::vector<Extent> uneven;  ///< Empty if `blocks` says it all.
  /// Empty, unless blocks have gaps. Their offsets then count as if they were packed.
  Packing packing = Packing();

  Extent of(std::uint32_t member) const {
    return uneven.empty() ? blocks.evenly(member) : uneven[member - blocks.first];
  }
  /// The smallest stretch that holds every block.
  Extent hull() const;
  /// The same in the caller's buffer, with any gaps.
  Extent callers_hull() const { return packing.empty() ? hull() : packing.hull(); }
  /// The same blocks with no gaps between them, from offset 0.
  Side packed() const;
  /// The blocks of some members as they lie in a copy, from offset 0. It may have a few more.
  Side selected(const std::function<bool(int member)>& is_selected) const;
  /// The blocks that are not empty, in rising order.
  std::vector<Extent> pieces() const;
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
/// All elements of `send` as one block, whether or not the exchange has a block for them.
Side whole_send_of(const Exchange& exchange);

}  // namespace landfall
