#include "grid/boxes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <numeric>
#include <utility>

#include "base/hash.hpp"

namespace landfall {
namespace {

/// Beyond any grid, yet safe to add to and to multiply by a few.
constexpr std::int64_t kMostCells = std::int64_t{1} << 56;

template <class... Args>
[[noreturn]] void reject(fmt::format_string<Args...> text, Args&&... args) {
  throw Error(Code::invalid_argument, fmt::format(text, std::forward<Args>(args)...));
}

GridBox empty_box(int dimensions) {
  const Indices zeroes = for_each_dimension({}, dimensions, "");
  return {zeroes, zeroes};
}

/// Tries every way to share the ranks among the dimensions whose `parts` are 0.
class PartsSearch {
 public:
  PartsSearch(const Indices& shape, const Indices& parts, int ranks) : shape_(shape) {
    search(parts, 0, ranks);
  }

  /// Empty if there is no way.
  const Indices& best() const { return best_; }

 private:
  /// The ranks that get no cell, and then the area of the cuts.
  using Cost = std::pair<std::int64_t, double>;

  Cost cost_of(const Indices& parts) const {
    std::int64_t busy = 1;
    double area = 0;
    for (int d = 0; d < shape_.size(); ++d) {
      busy *= std::min(parts[d], shape_[d]);
      const std::int64_t face = GridBox{{}, shape_}.cells() / shape_[d];
      area += static_cast<double>(parts[d] - 1) * static_cast<double>(face);
    }
    return {-busy, area};
  }

  /// Of equal ways it keeps the first, which cuts slow dimensions and so leaves rows long.
  void search(Indices parts, int d, std::int64_t ranks) {
    if (d == shape_.size()) {
      if (ranks == 1 && (best_.empty() || cost_of(parts) < cost_of(best_))) best_ = parts;
      return;
    }
    const std::int64_t given = parts[d];
    for (parts[d] = ranks; parts[d] > 0; --parts[d]) {
      if (ranks % parts[d] == 0 && (given == 0 || given == parts[d]))
        search(parts, d + 1, ranks / parts[d]);
    }
  }

  const Indices& shape_;
  Indices best_;
};

}  // namespace

std::string describe(const Indices& shape) { return fmt::format("{}", fmt::join(shape, " x ")); }

Indices for_each_dimension(const Indices& given, int dimensions, std::string_view argument) {
  if (given.size() > 1 && given.size() != dimensions) {
    reject("`{}` has {} entries, but the grid has {} dimensions", argument, given.size(),
           dimensions);
  }
  Indices all;
  for (int d = 0; d < dimensions; ++d) {
    all.push_back(given[given.size() > 1 ? d : 0]);
    if (all[d] < 0 || all[d] > kMostCells) reject("`{}` has an entry of {}", argument, all[d]);
  }
  return all;
}

void check_shape(const Indices& shape) {
  if (shape.empty()) reject("`shape` has no dimensions");
  std::int64_t cells = 1;
  for (const std::int64_t extent : shape) {
    if (extent < 1) reject("`shape` has a dimension of {} cells", extent);
    if (extent > kMostCells / cells) reject("`shape` has more cells than any machine could hold");
    cells *= extent;
  }
}

GridBox checked_box(const Indices& shape, const GridBox& box) {
  if (box == GridBox{}) return empty_box(shape.size());
  if (box.first.size() != shape.size() || box.count.size() != shape.size()) {
    reject("the box has {} entries in `first` and {} in `count`, but the grid has {} dimensions",
           box.first.size(), box.count.size(), shape.size());
  }
  for_each_dimension(box.count, shape.size(), "count");
  if (std::ranges::count(box.count, 0) != 0) return empty_box(shape.size());
  for (int d = 0; d < shape.size(); ++d) {
    if (box.first[d] >= 0 && box.first[d] <= shape[d] - box.count[d]) continue;
    reject("the grid has a dimension of {} cells, but there the box has {} from offset {}",
           shape[d], box.count[d], box.first[d]);
  }
  return box;
}

bool meet(const GridBox& one, const GridBox& other) {
  for (int d = 0; d < one.first.size(); ++d) {
    if (std::min(one.first[d] + one.count[d], other.first[d] + other.count[d]) <=
        std::max(one.first[d], other.first[d]))
      return false;
  }
  return true;
}

GridBox intersection(const GridBox& one, const GridBox& other) {
  if (!meet(one, other)) return empty_box(one.first.size());
  GridBox common = one;
  for (int d = 0; d < one.first.size(); ++d) {
    common.first[d] = std::max(one.first[d], other.first[d]);
    common.count[d] =
        std::min(one.first[d] + one.count[d], other.first[d] + other.count[d]) - common.first[d];
  }
  return common;
}

std::vector<Patch> cut_around(const GridBox& whole, const GridBox& box) {
  const GridBox middle = intersection(whole, box);
  std::vector<Patch> patches{{whole}};
  for (int d = 0; d < whole.count.size(); ++d) {
    const std::array cuts{whole.first[d], middle.first[d], middle.first[d] + middle.count[d],
                          whole.first[d] + whole.count[d]};
    for (const Patch& uncut : std::exchange(patches, {})) {
      for (int third = 0; third < 3; ++third) {
        Patch patch{uncut.cells, uncut.sides + (third == 1 ? 0 : 1)};
        patch.cells.first[d] = cuts[third];
        patch.cells.count[d] = cuts[third + 1] - cuts[third];
        if (patch.cells.count[d] != 0) patches.push_back(patch);
      }
    }
  }
  std::erase_if(patches, [](const Patch& patch) { return patch.sides == 0; });
  return patches;
}

std::vector<GridBox> cells_outside(const GridBox& whole, std::span<const GridBox> boxes) {
  std::vector<GridBox> left(whole.cells() != 0 ? 1 : 0, whole);
  for (const GridBox& box : boxes) {
    if (!meet(whole, box)) continue;
    for (const GridBox& cells : std::exchange(left, {})) {
      if (!meet(cells, box)) {
        left.push_back(cells);
        continue;
      }
      for (const Patch& patch : cut_around(cells, box)) left.push_back(patch.cells);
    }
  }
  return left;
}

std::optional<std::pair<int, int>> find_overlap(const Indices& shape,
                                                std::span<const GridBox> boxes) {
  std::vector<int> places;
  std::vector<double> layers(shape.size());
  for (int place = 0; place < std::ssize(boxes); ++place) {
    if (boxes[place].cells() != 0) places.push_back(place);
    for (int d = 0; d < shape.size(); ++d)
      layers[d] += static_cast<double>(boxes[place].count[d]) / static_cast<double>(shape[d]);
  }
  // A sweep along the dimension that is cut finest meets few pairs.
  const auto axis = static_cast<int>(std::ranges::min_element(layers) - layers.begin());
  std::ranges::stable_sort(places, {}, [&](int place) { return boxes[place].first[axis]; });
  for (auto one = places.begin(); one != places.end(); ++one) {
    const std::int64_t end = boxes[*one].first[axis] + boxes[*one].count[axis];
    for (auto other = one + 1; other != places.end() && boxes[*other].first[axis] < end; ++other) {
      if (meet(boxes[*one], boxes[*other])) return std::minmax(*one, *other);
    }
  }
  return std::nullopt;
}

std::vector<GridBox> cut_evenly(const Indices& shape, const Indices& parts, int ranks) {
  check_shape(shape);
  if (!parts.empty() && parts.size() != shape.size())
    reject("`parts` has {} entries, but the grid has {} dimensions", parts.size(), shape.size());
  const Indices chosen =
      PartsSearch(shape, for_each_dimension(parts, shape.size(), "parts"), ranks).best();
  if (chosen.empty()) reject("the product of `parts` cannot be the team's {} ranks", ranks);
  std::vector<GridBox> boxes;
  boxes.reserve(ranks);
  for (int rank = 0; rank < ranks; ++rank) {
    GridBox box = empty_box(shape.size());
    std::int64_t rest = rank;
    for (int d = shape.size(); d-- > 0; rest /= chosen[d]) {
      const std::int64_t part = rest % chosen[d];
      const auto [least, remainder] = std::div(shape[d], chosen[d]);
      box.first[d] = part * least + std::min(part, remainder);
      box.count[d] = least + (part < remainder ? 1 : 0);
    }
    boxes.push_back(checked_box(shape, box));
  }
  return boxes;
}

std::vector<int> linked_ranks(std::span<const GridBox> from, std::span<const GridBox> to,
                              int rank) {
  std::vector<int> linked{rank};
  std::vector<int> others(from.size());
  std::iota(others.begin(), others.end(), 0);
  std::erase(others, rank);
  for (std::size_t next = 0; next < linked.size(); ++next) {
    const int one = linked[next];
    const auto found = std::partition(others.begin(), others.end(), [&](int other) {
      return !meet(from[one], to[other]) && !meet(from[other], to[one]);
    });
    linked.insert(linked.end(), found, others.end());
    others.erase(found, others.end());
  }
  std::ranges::sort(linked);
  return linked;
}

std::uint64_t fingerprint(const Indices& shape, std::span<const GridBox> boxes) {
  std::uint64_t hash = shape.size();
  for (const std::int64_t extent : shape) hash = hash_of(hash, extent);
  for (const GridBox& box : boxes) {
    for (int d = 0; d < shape.size(); ++d) hash = hash_of(hash, box.first[d], box.count[d]);
  }
  return hash;
}

}  // namespace landfall
