#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>
#include <optional>

#include "base/assert.hpp"
#include "base/extent.hpp"

namespace landfall {

/// The ranges of a rank's ordinary memory that one-sided calls may reach. They name them by offsets
/// above all of the heap's, and lanes copy through a ProcessMemory. All zeroes has no ranges.
class ExposedMemory {
 public:
  static constexpr std::uint64_t kFirstOffset = std::uint64_t{1} << 62;
  static constexpr std::size_t kMostRanges = 8;

  static constexpr bool names(std::uint64_t offset) { return offset >= kFirstOffset; }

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
    return names(offsets.offset) && count_.load() != 0 &&
           holds({address_of(offsets.offset), offsets.bytes});
  }
  bool overlaps(const Extent& addresses) const {
    return std::ranges::any_of(ranges(),
                               [&](const Extent& range) { return overlap(range, addresses); });
  }

  /// A lane holds it for each access, which makes accesses atomic against each other. The owner
  /// never takes it, so a rank that is paused cannot stop a lane.
  std::mutex& lane_mutex() { return lane_mutex_; }
  /// A lane calls these around each write, with the mutex.
  void begin_write(const Extent& addresses) {
    written_address_.store(addresses.offset, std::memory_order_release);
    written_bytes_.store(addresses.bytes, std::memory_order_release);
    ++sequence_;
  }
  void end_write() { ++sequence_; }

  /// For the owner: an aligned word of its own. Empty if a lane may have been writing it. Such a
  /// word may be torn, and a store to it could still be undone.
  template <class Word>
  std::optional<Word> load(const Word* word) const {
    const std::uint64_t before = sequence_.load();
    const Extent written{written_address_.load(), written_bytes_.load()};
    if (before % 2 == 1 && overlap(written, extent_of(bytes_of(*word)))) return std::nullopt;
    const Word value = __atomic_load_n(word, __ATOMIC_ACQUIRE);
    return sequence_.load() == before ? std::optional(value) : std::nullopt;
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
  alignas(kCacheLine) std::mutex lane_mutex_;
  alignas(kCacheLine) std::atomic<std::uint64_t> sequence_;  ///< Odd during a write.
  std::atomic<std::uint64_t> written_address_;
  std::atomic<std::uint64_t> written_bytes_;
};

}  // namespace landfall
