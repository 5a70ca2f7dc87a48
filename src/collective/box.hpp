#pragma once

#include <vector>

#include "base/extent.hpp"
#include "collective/stamina.hpp"

namespace landfall {

/// The bytes of a whole array with any strides, without regard to the order of its elements.
class Box {
 public:
  explicit Box(const Extent& stretch) : hull_(stretch), row_bytes_(stretch.bytes) {}

  /// Adds a dimension: all that it has so far comes `extent` times, `stride` bytes apart.
  void repeat(std::uint64_t extent, std::int64_t stride);

  const Extent& hull() const { return hull_; }
  bool is(const Extent& stretch) const {
    return axes_.empty() && hull_.offset == stretch.offset && hull_.bytes == stretch.bytes;
  }
  /// Whether they share a byte. It lists no elements, and is quick for two boxes of one array.
  bool meets(const Box& other, const Stamina& stamina) const;

 private:
  struct Axis {
    std::uint64_t stride;
    std::uint64_t most_steps;
  };
  class Search;

  Extent hull_;
  std::uint64_t row_bytes_;  ///< Of each stretch without gaps.
  std::vector<Axis> axes_;   ///< The longest stride first. Each is longer than a row.
};

}  // namespace landfall
