#pragma once

#include <atomic>
#include <forward_list>
#include <functional>
#include <map>
#include <mutex>

#include "base/mapping.hpp"
#include "shm/memory_layout.hpp"

namespace landfall {

/// An area of a rank's memory, of which only the parts that somebody has asked for are mapped. It
/// may be far larger than what is used, and whatever is mapped counts against `ulimit -v`, and is
/// made resident by valgrind's leak check or mlockall. Any thread may call.
class LazyMapping {
 public:
  enum class Role : std::uint8_t {
    owner,      ///< Writes, and its core dumps hold what it has mapped.
    engine,     ///< Writes.
    neighbour,  ///< Reads, and may close the file at once. The others keep it open.
  };

  LazyMapping(const Fd& file, const Extent& area, Role role);

  /// Empty if the area has no such part. The address lasts as long as this object, but a later call
  /// may give another for the same bytes. Throws Error(Code::out_of_memory).
  std::span<std::byte> at(const Extent& extent) const {
    const Extent part{extent.offset - area_.offset, extent.bytes};
    if (part.bytes == 0 || !fits(part.offset, part.bytes, area_.bytes)) return {};
    const Run* run = runs_by_cell_[cell_of(part.offset)].load(std::memory_order_acquire);
    if (run == nullptr || part.offset + part.bytes > run->end()) run = &map(part);
    return run->bytes.subspan(part.offset - run->offset, part.bytes);
  }

  /// As at(), for a page at most. It maps about 1 MiB, however large the cells are at that offset.
  std::byte* at_small(const Extent& extent) const;

  /// Maps only the pages of `extent`, and only while `use` runs. Not for a neighbour.
  void visit(const Extent& extent, const std::function<void(std::byte*)>& use) const;

  /// Empty unless the address lies in what at() has mapped.
  std::optional<std::uint64_t> offset_of(const void* address) const;

 private:
  struct Run {
    std::uint64_t offset;  ///< In the area.
    std::span<std::byte> bytes;

    std::uint64_t end() const { return offset + bytes.size(); }
  };

  // A run has whole cells. Those grow with the offset, four to each doubling, so that there are few
  // runs however much is used, and they reach at most a quarter further than that.
  static constexpr int kSmallestCellBits = 20;

  static constexpr int cell_bits(std::uint64_t offset) {
    return std::max(kSmallestCellBits, static_cast<int>(std::bit_width(offset)) - 3);
  }
  static constexpr std::uint64_t cell_start(std::uint64_t offset) {
    return offset >> cell_bits(offset) << cell_bits(offset);
  }
  static constexpr std::size_t cell_of(std::uint64_t offset) {
    const int bits = cell_bits(offset);
    return 4 * (bits - kSmallestCellBits) + (offset >> bits);
  }

  const Run& map(const Extent& extent) const;
  Mapping map_anywhere(const Extent& part) const;
  std::span<std::byte> map_at_home(const Extent& cells) const;
  std::span<std::byte> keep(Mapping mapping) const;

  const Fd* file_;
  Role role_;
  Extent area_;
  /// Runs of several cells lie at this address plus their offset, so that they share their cells.
  std::byte* home_;
  mutable std::mutex mutex_;
  mutable Mapping page_before_;  ///< A neighbour grows all its runs from this.
  mutable std::forward_list<Mapping> mappings_;
  mutable std::vector<bool> is_at_home_;  ///< By cell.
  mutable std::forward_list<Run> runs_;
  mutable std::map<std::uint64_t, std::byte*> windows_;  ///< Of at_small(), by offset.
  /// Of the runs that hold a cell, the one that reaches furthest.
  mutable std::vector<std::atomic<const Run*>> runs_by_cell_;
};

}  // namespace landfall
