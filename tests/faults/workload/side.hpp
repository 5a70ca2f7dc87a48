#pragma once

#include <vector>

#include "area.hpp"
#include "draw.hpp"

namespace workload {

/// Where the blocks lie that one rank sends, or receives, in a collective.
class Side {
 public:
  /// Bytes that follow each other at both ends: a whole block, or one element of an array.
  struct Piece {
    std::size_t block;
    std::uint64_t number;
    Range range;
  };
  struct Blocks {
    std::vector<std::uint64_t> counts;
    std::size_t element_bytes;
    bool uneven;  ///< The call takes counts and offsets for this side.
  };

  /// An area of this size holds the blocks of `members`, each of `limit` bytes and one element.
  static std::size_t area_bytes(int members, std::size_t limit);
  /// The share of `limit` that each element may have in an array, with blocks of `most_elements`.
  static std::size_t array_element_bytes(std::size_t limit, std::uint64_t most_elements);

  Side() = default;
  /// Contiguous blocks, in any order and with gaps where the call allows that.
  static Side plain(Area& area, const Blocks& blocks, Draw& draw);
  /// Ranges or boxes of an array, whose dimensions have any order and direction in memory.
  static Side array(Area& area, const Blocks& blocks, Draw& draw);

  const std::vector<Piece>& pieces() const { return pieces_; }
  std::span<std::byte> span() const { return span_; }
  landfall::Layout layout() const { return {counts_, offsets_, extents_, strides_}; }

 private:
  // These two put each element's index in the array in place of its offset.
  void draw_ranges(const Blocks& blocks, Draw& draw);
  void draw_boxes(const Blocks& blocks, Draw& draw);
  /// Returns the array's size in memory.
  std::size_t draw_strides(std::size_t element_bytes, Draw& draw);
  std::size_t offset_of(std::uint64_t index) const;

  std::vector<Piece> pieces_;
  std::span<std::byte> span_;
  std::vector<std::uint64_t> counts_;
  std::vector<std::uint64_t> offsets_;
  std::vector<std::uint64_t> extents_;
  std::vector<std::int64_t> strides_;
};

}  // namespace workload
