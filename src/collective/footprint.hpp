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
  /// It must not outlive this.
  BlockAddresses addresses() const;
  bool overlaps(const Extent& addresses, const Stamina& stamina = {}) const;
  /// Leaves out a stretch that is exactly `except` in both.
  bool overlaps(const Footprint& other, const Stamina& stamina = {},
                const Extent& except = {}) const;

 private:
  /// By rising address.
  const std::vector<Box>& boxes() const;
  bool may_overlap(const Footprint& other) const;
  std::optional<Comb> comb() const;

  const Side* side_ = nullptr;
  std::uint64_t buffer_ = 0;
  Extent hull_;
  mutable std::vector<Box> boxes_;  ///< Only needed where hulls overlap.
};

}  // namespace landfall
