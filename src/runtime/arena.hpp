#pragma once

#include <map>
#include <optional>

#include "shm/slot.hpp"

namespace landfall {

struct Claim {
  Extent extent;
  std::uint64_t serial = 0;  ///< From 1. Tells it from earlier claims of the same offsets.
};

/// Keeps track of which offsets in a range are taken.
class Arena {
 public:
  Arena(std::uint64_t start, std::uint64_t end) : start_(start), end_(end), high_water_(start) {}

  /// The lowest free, aligned offset from `from` on. It may lie beyond the end: ask holds().
  std::uint64_t find(std::uint64_t bytes, std::uint64_t alignment, std::uint64_t from = 0) const {
    std::uint64_t offset = round_up(std::max(from, start_), alignment);
    for (const auto& [taken, claim] : taken_) {
      if (fits(offset, bytes, taken)) break;
      offset = std::max(offset, round_up(taken + claim.extent.bytes, alignment));
    }
    return offset;
  }
  bool holds(const Extent& extent) const { return fits(extent.offset, extent.bytes, end_); }

  void claim(const Extent& extent) {
    taken_[extent.offset] = {extent, ++claims_};
    high_water_ = std::max(high_water_, extent.offset + extent.bytes);
  }
  void release(std::uint64_t offset) { taken_.erase(offset); }

  /// The claim that holds all of `extent`.
  std::optional<Claim> claim_around(const Extent& extent) const {
    auto next = taken_.upper_bound(extent.offset);
    if (next == taken_.begin()) return std::nullopt;
    const auto& [offset, claim] = *--next;
    if (!fits(extent.offset - offset, extent.bytes, claim.extent.bytes)) return std::nullopt;
    return claim;
  }

  /// Nothing from here on has ever been claimed.
  std::uint64_t high_water() const { return high_water_; }

 private:
  std::uint64_t start_;
  std::uint64_t end_;
  std::uint64_t high_water_;
  std::uint64_t claims_ = 0;
  std::map<std::uint64_t, Claim> taken_;
};

}  // namespace landfall
