#pragma once

#include <optional>
#include <string>
#include <vector>

#include "landfall/grid.hpp"

namespace landfall {

/// As in "40 x 30".
std::string describe(const Indices& shape);
/// `given` with an entry for each dimension: none stands for zeroes, and one for all. Throws
/// Error(Code::invalid_argument) that names `argument` for any other length, or a negative entry.
Indices for_each_dimension(const Indices& given, int dimensions, std::string_view argument);

/// Throws Error(Code::invalid_argument) unless a grid can have it.
void check_shape(const Indices& shape);
/// Likewise unless `box` lies in `shape`. Gives it back, or all zeroes if it is empty.
GridBox checked_box(const Indices& shape, const GridBox& box);

/// Whether they share a cell.
bool meet(const GridBox& one, const GridBox& other);
/// The cells that both have, or all zeroes.
GridBox intersection(const GridBox& one, const GridBox& other);

/// Cells around a box.
struct Patch {
  GridBox cells;
  /// In how many dimensions they lie beyond it: 1 if they face it, and more in a corner.
  std::uint64_t sides = 0;

  bool operator==(const Patch&) const = default;
};

/// The cells of `whole` that `box` lacks, cut along each of its sides. The two must meet.
std::vector<Patch> cut_around(const GridBox& whole, const GridBox& box);
/// The cells of `whole` that none of `boxes` has.
std::vector<GridBox> cells_outside(const GridBox& whole, std::span<const GridBox> boxes);

/// The places of two boxes that share a cell, the lower first.
std::optional<std::pair<int, int>> find_overlap(const Indices& shape,
                                                std::span<const GridBox> boxes);
/// See Decomposition::even.
std::vector<GridBox> cut_evenly(const Indices& shape, const Indices& parts, int ranks);

/// The ranks that a transpose links to `rank`, directly or through others, and that rank, in order.
std::vector<int> linked_ranks(std::span<const GridBox> from, std::span<const GridBox> to, int rank);

/// Equal for equal decompositions.
std::uint64_t fingerprint(const Indices& shape, std::span<const GridBox> boxes);

}  // namespace landfall
