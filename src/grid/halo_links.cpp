#include "grid/halo_links.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"
#include "grid/boxes.hpp"
#include "grid/stored_box.hpp"

namespace landfall {
namespace {

/// Some cells of a margin, and the cells that they copy. Across a periodic side the two differ.
struct Strip {
  GridBox margin;
  GridBox origin;
};

/// Boxes that together have the cells which the halo fills around `box`, and may have its own.
std::vector<GridBox> surroundings(const GridBox& box, const HaloReach& reach) {
  std::vector<GridBox> all(reach.corners ? 1 : box.count.size(), box);
  for (int d = 0; d < box.count.size(); ++d) {
    GridBox& grown = all[reach.corners ? 0 : d];
    grown.first[d] -= reach.before[d];
    grown.count[d] += reach.before[d] + reach.after[d];
  }
  return all;
}

/// Both ends of a link list its strips in this order.
class StripFinder {
 public:
  StripFinder(const Indices& shape, const HaloReach& reach) : shape_(shape), reach_(reach) {}

  std::vector<Strip> find(const GridBox& target, const GridBox& source) {
    if (target.cells() == 0 || source.cells() == 0) return {};
    target_ = target;
    source_ = source;
    for (const GridBox& around : surroundings(target, reach_)) visit_images(around, source, 0);
    return std::exchange(found_, {});
  }

 private:
  /// Moves `image` by whole periods along dimension `d` and those after it, wherever it then meets
  /// `around`. A margin may be wider than the grid, and meet one box many times.
  void visit_images(const GridBox& around, GridBox image, int d) {
    if (d == shape_.size()) return add(around, image);
    const std::int64_t period = shape_[d];
    const auto is_below = [&] { return image.first[d] + image.count[d] <= around.first[d]; };
    const auto is_above = [&] { return image.first[d] >= around.first[d] + around.count[d]; };
    if (reach_.periodic[d] == 0) {
      if (!is_below() && !is_above()) visit_images(around, image, d + 1);
      return;
    }
    while (!is_below()) image.first[d] -= period;
    for (; !is_above(); image.first[d] += period) {
      if (!is_below()) visit_images(around, image, d + 1);
    }
  }

  void add(const GridBox& around, const GridBox& image) {
    if (image == target_) return;
    Strip strip{intersection(around, image), {}};
    strip.origin = strip.margin;
    for (int d = 0; d < shape_.size(); ++d)
      strip.origin.first[d] += source_.first[d] - image.first[d];
    found_.push_back(strip);
  }

  const Indices& shape_;
  const HaloReach& reach_;
  GridBox target_;
  GridBox source_;
  std::vector<Strip> found_;
};

StoredBox stored_with_room(const GridBox& box, const GridArray& array, const HaloReach& reach,
                           const std::string& name) {
  const StoredBox stored(box, array, name);
  const GridBox& held = stored.held();
  for (int d = 0; d < box.count.size() && box.cells() != 0; ++d) {
    const std::int64_t before = box.first[d] - held.first[d];
    const std::int64_t after = held.count[d] - box.count[d] - before;
    if (before >= reach.before[d] && after >= reach.after[d]) continue;
    throw Error(Code::invalid_argument,
                fmt::format("{} has margins of {} before and {} after a dimension of {} cells, but "
                            "there the halo's widths are {} and {}",
                            name, before, after, box.count[d], reach.before[d], reach.after[d]));
  }
  return stored;
}

}  // namespace

HaloReach::HaloReach(const HaloOptions& options, int dimensions)
    : before(for_each_dimension(options.widths, dimensions, "widths")),
      after(options.widths_after.empty()
                ? before
                : for_each_dimension(options.widths_after, dimensions, "widths_after")),
      periodic(for_each_dimension(options.periodic, dimensions, "periodic")),
      corners(options.corners) {
  if (options.widths.empty()) throw Error(Code::invalid_argument, "a halo needs `widths`");
  for (int d = 0; d < dimensions; ++d) periodic[d] = periodic[d] != 0 ? 1 : 0;
}

std::uint64_t HaloReach::hash() const {
  std::uint64_t hash = corners ? 1 : 0;
  for (int d = 0; d < before.size(); ++d) hash = hash_of(hash, before[d], after[d], periodic[d]);
  return hash;
}

std::vector<HaloLink> halo_links(const Indices& shape, std::span<const GridBox> boxes, int place,
                                 std::span<const GridArray> arrays, const HaloReach& reach) {
  const GridBox& own = boxes[place];
  std::vector<StoredBox> stored;
  for (const GridArray& array : arrays) {
    const std::string name = fmt::format("halo: array {} of {}", stored.size() + 1, arrays.size());
    stored.push_back(stored_with_room(own, array, reach, name));
  }
  const auto block_of = [&](const std::vector<Strip>& strips, GridBox Strip::*cells) {
    ScatteredBlock block;
    for (std::size_t i = 0; i < arrays.size(); ++i) {
      for (const Strip& strip : strips)
        block.add(i, stored[i].section(strip.*cells), arrays[i].element_bytes);
    }
    return block;
  };
  // Only an array's size bounds the widths. Without cells, one period finds all neighbours.
  HaloReach needed = reach;
  if (std::ranges::all_of(stored, [](const StoredBox& each) { return each.bytes().empty(); })) {
    for (int d = 0; d < shape.size(); ++d) {
      needed.before[d] = std::min(reach.before[d], shape[d]);
      needed.after[d] = std::min(reach.after[d], shape[d]);
    }
  }
  StripFinder finder(shape, needed);
  std::vector<HaloLink> links;
  for (int other = 0; other < std::ssize(boxes); ++other) {
    const std::vector<Strip> sent = finder.find(boxes[other], own);
    const std::vector<Strip> received = finder.find(own, boxes[other]);
    if (sent.empty() && received.empty()) continue;
    links.push_back({other, block_of(sent, &Strip::origin), block_of(received, &Strip::margin)});
  }
  return links;
}

}  // namespace landfall
