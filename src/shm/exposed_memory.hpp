#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <optional>

#include "base/assert.hpp"
#include "base/extent.hpp"
#include "base/remote_access.hpp"

namespace landfall {

/// The ranges of a rank's ordinary memory that one-sided calls may reach. They name them by offsets
/// above all of the heap's. All zeroes has no ranges.
class ExposedMemory {
 public:
  static constexpr std::uint64_t kFirstOffset = kFirstExposedOffset;
  static constexpr std::size_t kMostRanges = 8;

  /// Once, by the owner, before any rank names them. Offsets count from the page where the first
  /// begins, so ranks whose ranges lie alike in other pages use the same ones.
  void expose(std::span<const Extent> addresses) {
    LANDFALL_ASSERT(addresses.size() <= kMostRanges);
    std::ranges::copy(addresses, ranges_.begin());
    count_.store(addresses.size());
  }

  /// Empty unless one range holds all of it.
  std::optional<std::uint64_t> offset_of(const Extent& addresses) const {
    if (!holds(addresses)) return std::nullopt;
    return addresses.offset - base() + kFirstOffset;
  }
  std::uint64_t address_of(std::uint64_t offset) const { return offset - kFirstOffset + base(); }
  bool contains(const Extent& offsets) const {
    return is_errand(offsets.offset) && count_.load() != 0 &&
           holds({address_of(offsets.offset), offsets.bytes});
  }
  bool overlaps(const Extent& addresses) const {
    return std::ranges::any_of(ranges(),
                               [&](const Extent& range) { return overlap(range, addresses); });
  }

 private:
  static constexpr std::uint64_t kSmallestPage = 4096;

  std::span<const Extent> ranges() const { return std::span(ranges_).first(count_.load()); }
  std::uint64_t base() const { return ranges_[0].offset / kSmallestPage * kSmallestPage; }
  bool holds(const Extent& addresses) const {
    return std::ranges::any_of(ranges(), [&](const Extent& range) {
      return fits(addresses.offset - range.offset, addresses.bytes, range.bytes);
    });
  }

  std::atomic<std::size_t> count_;
  std::array<Extent, kMostRanges> ranges_;
};

}  // namespace landfall
