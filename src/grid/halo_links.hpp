#pragma once

#include "grid/scattered_block.hpp"
#include "landfall/grid.hpp"

namespace landfall {

/// What a rank and one other, or it alone across a periodic side, exchange in a halo.
struct HaloLink {
  int rank = 0;
  ScatteredBlock send;
  ScatteredBlock receive;
};

/// HaloOptions with an entry for each dimension.
struct HaloReach {
  /// Throws Error(Code::invalid_argument) that names the option which does not fit.
  HaloReach(const HaloOptions& options, int dimensions);

  std::uint64_t hash() const;

  Indices before;
  Indices after;
  Indices periodic;
  bool corners;
};

/// The links of the box at `place`, with the others' places as their ranks. Two boxes have a link
/// at both ends or at neither. Throws Error(Code::invalid_argument) if an array does not fit.
std::vector<HaloLink> halo_links(const Indices& shape, std::span<const GridBox> boxes, int place,
                                 std::span<const GridArray> arrays, const HaloReach& reach);

}  // namespace landfall
