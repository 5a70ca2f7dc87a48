#include "collective/footprint.hpp"

#include <algorithm>

namespace landfall {
namespace {

std::vector<Box> boxes_of(const Side& side, std::uint64_t buffer) {
  std::vector<Box> all = side.packing.boxes(buffer);
  if (side.packing.empty()) {
    for (const Extent& piece : side.pieces())
      all.emplace_back(Extent{buffer + piece.offset, piece.bytes});
  }
  std::ranges::sort(all, {}, [](const Box& box) { return box.hull().offset; });
  return all;
}

}  // namespace

Footprint::Footprint(const Side& side, const std::byte* buffer)
    : side_(&side), buffer_(reinterpret_cast<std::uintptr_t>(buffer)), hull_(side.callers_hull()) {
  hull_.offset += buffer_;
}

const std::vector<Box>& Footprint::boxes() const {
  if (boxes_.empty()) boxes_ = boxes_of(*side_, buffer_);
  return boxes_;
}

/// Not through boxes(): a plan asks without the lock, while another thread may be filling those.
BlockAddresses Footprint::addresses() const {
  return {hull_, [this] {
            const std::vector<Box> all = boxes_of(*side_, buffer_);
            std::vector<Extent> stretches(all.size());
            std::ranges::transform(all, stretches.begin(), &Box::hull);
            return stretches;
          }};
}

std::optional<Comb> Footprint::comb() const {
  if (side_->packing.empty()) return std::nullopt;
  Comb comb = side_->packing.comb();
  comb.offset += buffer_;
  return comb;
}

bool Footprint::overlaps(const Extent& addresses, const Stamina& stamina) const {
  return overlap(hull_, addresses) && std::ranges::any_of(boxes(), [&](const Box& box) {
           return box.meets(Box(addresses), stamina);
         });
}

/// Spares two fields of one array a comparison of each pair of their boxes.
bool Footprint::may_overlap(const Footprint& other) const {
  if (!overlap(hull_, other.hull_)) return false;
  const auto one = comb(), two = other.comb();
  return !one || !two || !one->passes(*two);
}

bool Footprint::overlaps(const Footprint& other, const Stamina& stamina,
                         const Extent& except) const {
  if (!may_overlap(other)) return false;
  // The lowest box that is left can meet only those of the other side that begin within its hull.
  std::span<const Box> lower = boxes();
  for (std::span<const Box> upper = other.boxes(); !lower.empty() && !upper.empty();
       lower = lower.subspan(1)) {
    if (upper.front().hull().offset < lower.front().hull().offset) std::swap(lower, upper);
    const Box& lowest = lower.front();
    for (const Box& box : upper) {
      if (!overlap(lowest.hull(), box.hull())) break;
      stamina.spend();
      if (!(lowest.is(except) && box.is(except)) && lowest.meets(box, stamina)) return true;
    }
  }
  return false;
}

}  // namespace landfall
