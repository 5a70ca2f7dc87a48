#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <vector>

#include "base/extent.hpp"
#include "shm/process_memory.hpp"

namespace landfall {

/// Some of a buffer's packed bytes, which lie in rows of one length at regular distances.
struct Rows {
  struct Dimension {
    std::uint64_t extent = 1;
    std::int64_t stride = 0;
  };

  Extent packed;
  std::uint64_t origin = 0;   ///< The address of the first row.
  std::uint64_t skipped = 0;  ///< The bytes of the rows that come before `packed`.
  std::uint64_t row_bytes = 0;
  std::array<Dimension, 3> dimensions;  ///< The fastest first.
};

/// Says which rows of a rank's memory some of its kOwnersAddresses stand for, so that the kernel
/// can copy those for a borrower. All zeroes is no map.
class RowMaps {
  struct Map;

 public:
  using Stretch = ProcessMemory::Stretch;
  /// Part of the owner's private memory.
  using View = std::function<Bytes(const Extent&)>;

  /// Shows one map for as long as it lasts, unless all places are taken.
  class Entry {
   public:
    /// `rows` is the place of an array of Rows in rising order, whose offsets count from the start
    /// of `addresses`.
    Entry(RowMaps& maps, const Extent& addresses, const Extent& rows);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

   private:
    Map* map_ = nullptr;
  };

  bool has_room() const;
  /// Appends the rows of `stretch` to `real`. False if no map has them.
  bool translate(const Stretch& stretch, const View& view, std::vector<Stretch>& real) const;

 private:
  struct Map {
    std::atomic<bool> is_taken;
    std::atomic<std::uint64_t> start;  ///< Set last. No two maps ever have the same.
    std::atomic<std::uint64_t> bytes;
    std::atomic<std::uint64_t> rows_offset;
    std::atomic<std::uint64_t> rows_bytes;
  };

  std::optional<Rows> rows_at(std::uint64_t address, const View& view) const;

  std::array<Map, 64> maps_;
};

}  // namespace landfall
