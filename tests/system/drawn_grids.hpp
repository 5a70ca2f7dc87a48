#pragma once

#include <algorithm>
#include <landfall/grid.hpp>
#include <vector>

#include "base/hash.hpp"

// Random decompositions and arrays, and a plain reference for them that goes cell by cell.

namespace landfall::test {

class GridDice {
 public:
  explicit GridDice(std::uint64_t seed) : random_(seed) {}

  std::int64_t between(std::int64_t least, std::int64_t most) {
    return least + static_cast<std::int64_t>(random_.next() % (most - least + 1));
  }
  Indices indices(int dimensions, std::int64_t least, std::int64_t most) {
    Indices drawn;
    while (drawn.size() < dimensions) drawn.push_back(between(least, most));
    return drawn;
  }
  Indices shape() {
    const auto dimensions = static_cast<int>(between(1, kMaxDimensions));
    return indices(dimensions, 1, std::array{300, 40, 12, 6}[dimensions - 1]);
  }
  /// Cuts a box in two, again and again. Some are empty, and some become holes.
  std::vector<GridBox> boxes(const Indices& shape, int ranks) {
    std::vector<GridBox> all{{indices(shape.size(), 0, 0), shape}};
    for (auto cuts = ranks - 1 + between(0, 1) * between(0, 3); cuts > 0; --cuts) {
      const auto place = between(0, std::ssize(all) - 1);
      const auto d = static_cast<int>(between(0, shape.size() - 1));
      GridBox rest = all[place];
      all[place].count[d] = between(0, rest.count[d]);
      rest.first[d] += all[place].count[d];
      rest.count[d] -= all[place].count[d];
      all.insert(all.begin() + between(0, std::ssize(all)), rest);
    }
    all.resize(ranks);
    return all;
  }
  HaloOptions halo(int dimensions) {
    const Indices widths = indices(dimensions, 0, 3);
    return {widths, between(0, 1) == 0 ? widths : indices(dimensions, 0, 2),
            indices(dimensions, 0, 1), between(0, 1) == 0};
  }
  /// With margins of at least those sizes.
  GridStorage storage(const Indices& before, const Indices& after, std::int64_t layers) {
    GridStorage drawn{before, after, layers};
    for (int d = 0; d < before.size(); ++d) {
      drawn.margins[d] += between(0, 1);
      drawn.margins_after[d] += between(0, 1);
      drawn.order.push_back(d);
      if (between(0, 2) == 0) std::swap(drawn.order[d], drawn.order[between(0, d)]);
    }
    return drawn;
  }

 private:
  Random random_;
};

inline bool has_cell(const GridBox& box, const Indices& cell) {
  for (int d = 0; d < cell.size(); ++d) {
    if (cell[d] < box.first[d] || cell[d] >= box.first[d] + box.count[d]) return false;
  }
  return true;
}

inline bool is_held(std::span<const GridBox> boxes, const Indices& cell) {
  return std::ranges::any_of(boxes, [&](const GridBox& box) { return has_cell(box, cell); });
}

/// The cell whose value a halo leaves in `cell` of the array for `box`, or none.
inline Indices origin_in_halo(const Indices& shape, std::span<const GridBox> boxes,
                              const GridBox& box, const HaloOptions& options, Indices cell) {
  int outside = 0;
  for (int d = 0; d < shape.size(); ++d) {
    const std::int64_t before = box.first[d] - cell[d];
    const std::int64_t after = cell[d] - (box.first[d] + box.count[d] - 1);
    if (before > options.widths[d] || after > options.widths_after[d]) return {};
    outside += before > 0 || after > 0 ? 1 : 0;
    if (options.periodic[d] != 0) cell[d] = (cell[d] % shape[d] + shape[d]) % shape[d];
  }
  return (options.corners || outside <= 1) && is_held(boxes, cell) ? cell : Indices();
}

/// The array of a rank, whose every element knows its cell.
class ModelArray {
 public:
  static constexpr std::uint64_t kUntouched = 77;

  ModelArray(const GridBox& box, const GridStorage& storage) : storage_(storage) {
    if (box.cells() == 0) return;
    GridBox held = box;
    for (int d = 0; d < box.count.size(); ++d) {
      held.first[d] -= storage.margins[d];
      held.count[d] += storage.margins[d] + storage.margins_after[d];
    }
    for (std::int64_t at = 0; at < held.cells(); ++at) {
      Indices cell = held.first;
      std::int64_t rest = at;
      for (int place = cell.size(); place-- > 0;) {
        const auto d = static_cast<int>(storage.order[place]);
        cell[d] += rest % held.count[d];
        rest /= held.count[d];
      }
      cells_.push_back(cell);
    }
    values_.assign(cells_.size() * storage.layers, kUntouched);
  }

  GridArray array() { return grid_array(values_, storage_); }
  const std::vector<std::uint64_t>& values() const { return values_; }
  /// What it holds if each element has the value of the cell that `origin_of` its own gives. An
  /// empty one stands for kUntouched.
  std::vector<std::uint64_t> model(std::uint64_t salt, auto origin_of) const {
    std::vector<std::uint64_t> all;
    for (std::int64_t layer = 0; layer < storage_.layers; ++layer) {
      for (const Indices& cell : cells_) {
        const Indices origin = origin_of(cell);
        all.push_back(origin.empty()
                          ? kUntouched
                          : hash_of(salt, layer, origin[0], origin[1], origin[2], origin[3]));
      }
    }
    return all;
  }
  /// Fills the box, and resets the margins.
  void fill(const GridBox& box, std::uint64_t salt) {
    std::ranges::copy(
        model(salt, [&](const Indices& cell) { return has_cell(box, cell) ? cell : Indices(); }),
        values_.begin());
  }

 private:
  GridStorage storage_;
  std::vector<Indices> cells_;
  std::vector<std::uint64_t> values_;
};

}  // namespace landfall::test
