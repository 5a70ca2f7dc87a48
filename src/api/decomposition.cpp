#include <fmt/format.h>

#include "grid/boxes.hpp"

namespace landfall {
namespace {

/// What each member tells the others.
struct Share {
  std::array<std::int64_t, kMaxDimensions> shape = {};  ///< 0 beyond the last dimension.
  std::array<std::int64_t, kMaxDimensions> first = {};
  std::array<std::int64_t, kMaxDimensions> count = {};

  Indices used(const std::array<std::int64_t, kMaxDimensions>& entries) const {
    return Indices(std::span(entries).first(kMaxDimensions - std::ranges::count(shape, 0)));
  }
};

std::vector<GridBox> gather_boxes(const Team& team, const Indices& shape, const GridBox& given) {
  check_shape(shape);
  const GridBox box = checked_box(shape, given);
  std::array<Share, 1> mine;
  std::ranges::copy(shape, mine[0].shape.begin());
  std::ranges::copy(box.first, mine[0].first.begin());
  std::ranges::copy(box.count, mine[0].count.begin());
  std::vector<Share> shares(team.size());
  Exchange exchange = make_exchange(Pattern::allgather, mine, shares);
  exchange.tag = Tag("decomposition");
  team.run(exchange);

  std::vector<GridBox> boxes;
  for (const Share& share : shares) {
    if (share.shape != shares[0].shape) {
      throw Error(Code::mismatch,
                  fmt::format("decomposition: rank 0 gives a shape of {}, but rank {} gives {}",
                              describe(shares[0].used(shares[0].shape)), boxes.size(),
                              describe(share.used(share.shape))));
    }
    boxes.push_back({share.used(share.first), share.used(share.count)});
  }
  if (const auto pair = find_overlap(shape, boxes)) {
    const auto [one, other] = *pair;
    throw Error(Code::mismatch,
                fmt::format("decomposition: the boxes of ranks {} and {} overlap in {} cells", one,
                            other, describe(intersection(boxes[one], boxes[other]).count)));
  }
  return boxes;
}

}  // namespace

Decomposition::Decomposition(const Team& team, const Indices& shape, const GridBox& box)
    : Decomposition(gather_boxes(team, shape, box), team, shape) {}

Decomposition Decomposition::even(const Team& team, const Indices& shape, const Indices& parts) {
  return {cut_evenly(shape, parts, team.size()), team, shape};
}

Decomposition::Decomposition(std::span<const GridBox> boxes, Team team, const Indices& shape)
    : team_(std::move(team)), shape_(shape), size_(boxes.size()) {
  const auto copy = std::make_shared<const std::vector<GridBox>>(boxes.begin(), boxes.end());
  boxes_ = {copy, copy->data()};
}

}  // namespace landfall
