#pragma once

#include "base/extent.hpp"

namespace landfall {

/// `done` of `all`, from 0 to 1.
struct Fraction {
  std::uint32_t done = 0;
  std::uint32_t all = 1;

  /// Rounded down.
  constexpr std::uint64_t of(std::uint64_t count) const {
    return count / all * done + count % all * done / all;
  }
  friend constexpr bool operator<(const Fraction& a, const Fraction& b) {
    return std::uint64_t{a.done} * b.all < std::uint64_t{b.done} * a.all;
  }
};

/// The same share of each of a rank's blocks, in whole elements. As it starts, it is all of them.
struct BlockPart {
  Fraction from;
  Fraction to{1, 1};
  std::uint64_t element_bytes = 1;

  constexpr bool is_whole() const { return from.done == 0 && to.done == to.all; }
  /// Where it lies in a block of so many `bytes`. Only the last part has the last byte.
  constexpr Extent of(std::uint64_t bytes) const {
    if (is_whole()) return {0, bytes};
    const std::uint64_t count = bytes / element_bytes;
    const std::uint64_t start = from.of(count) * element_bytes;
    return {start, (to.done == to.all ? bytes : to.of(count) * element_bytes) - start};
  }
};

}  // namespace landfall
