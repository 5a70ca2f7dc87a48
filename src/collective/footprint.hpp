#pragma once

#include "collective/shape.hpp"

namespace landfall {

/// The addresses that one side of a step reads or writes.
class Footprint {
 public:
  Footprint() = default;
  /// `side` must outlive it.
  Footprint(const Side& side, const std::byte* buffer);

  /// Has the gaps between the blocks too.
  const Extent& hull() const { return hull_; }
  bool overlaps(const Extent& addresses, const Stamina& stamina = {}) const;
  /// Quick, but it may say so of two whose elements only lie between each other.
  bool may_overlap(const Footprint& other) const;
  /// Leaves out a stretch that is exactly `except` in both.
  bool overlaps(const Footprint& other, const Stamina& stamina = {},
                const Extent& except = {}) const;

 private:
  const std::vector<Extent>& pieces(const Stamina& stamina) const;
  std::optional<Comb> comb() const;

  const Side* side_ = nullptr;
  std::uint64_t buffer_ = 0;
  Extent hull_;
  mutable std::vector<Extent> pieces_;  ///< Only needed where hulls overlap.
};

}  // namespace landfall
