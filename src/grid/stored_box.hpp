#pragma once

#include "collective/packing.hpp"
#include "landfall/grid.hpp"

namespace landfall {

/// Where the cells of a rank's box, and those of its margins, lie in a GridArray.
class StoredBox {
 public:
  /// `box` is one of a Decomposition. Throws Error(Code::invalid_argument) that begins with `name`
  /// unless the array has just the size for it.
  StoredBox(const GridBox& box, const GridArray& array, std::string_view name);

  /// None for an empty box.
  std::span<std::byte> bytes() const { return bytes_; }
  /// The grid's dimensions, from the slowest in memory to the fastest.
  const Indices& order() const { return order_; }
  /// The box with its margins, in the grid's indices.
  const GridBox& held() const { return held_; }
  /// Those of the held cells, layer by layer and in the order of the grid's dimensions.
  Section section(const GridBox& cells) const;

 private:
  std::span<std::byte> bytes_;
  GridBox held_;
  Indices order_;
  Indices strides_;  ///< In bytes.
  Section::Dimension layers_;
};

}  // namespace landfall
