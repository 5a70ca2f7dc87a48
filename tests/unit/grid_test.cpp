#include <numeric>

#include "../system/drawn_grids.hpp"
#include "grid/boxes.hpp"
#include "grid/stored_box.hpp"
#include "property.hpp"

namespace landfall::test {
namespace {

std::vector<Indices> cells_of(const Indices& shape) {
  std::vector<Indices> all(GridBox{{}, shape}.cells(), shape);
  for (std::int64_t at = 0; at < std::ssize(all); ++at) {
    std::int64_t rest = at;
    for (int d = shape.size(); d-- > 0; rest /= shape[d]) all[at][d] = rest % shape[d];
  }
  return all;
}

std::ptrdiff_t holders(std::span<const GridBox> boxes, const Indices& cell) {
  return std::ranges::count_if(boxes, [&](const GridBox& box) { return has_cell(box, cell); });
}

RC_GTEST_PROP(Boxes, AnEvenCutGivesEachCellToOneRank, (std::uint64_t seed)) {
  GridDice dice(seed);
  const Indices shape = dice.shape();
  Indices parts = dice.indices(shape.size(), 1, 3);
  const auto ranks = static_cast<int>(GridBox{{}, parts}.cells());
  for (int d = 0; d < shape.size(); ++d) parts[d] *= dice.between(0, 1);
  std::vector<GridBox> boxes = cut_evenly(shape, parts, ranks);
  RC_ASSERT(std::ssize(boxes) == ranks);
  for (const Indices& cell : cells_of(shape)) RC_ASSERT(holders(boxes, cell) == 1);
  std::erase_if(boxes, [](const GridBox& box) { return box.cells() == 0; });
  for (const GridBox& box : boxes) {
    for (int d = 0; d < shape.size(); ++d)
      RC_ASSERT(box.count[d] == boxes[0].count[d] || box.count[d] == boxes[0].count[d] - 1);
  }
}

TEST(Boxes, AnEvenCutIsShortAndKeepsRowsLong) {
  EXPECT_EQ(cut_evenly({100, 100}, {}, 6)[1], (GridBox{{0, 50}, {34, 50}}));
  EXPECT_EQ(cut_evenly({10, 1000}, {}, 4)[3], (GridBox{{0, 750}, {10, 250}}));
  EXPECT_THROW(cut_evenly({10, 10}, {4, 0}, 6), Error);
  EXPECT_THROW(cut_evenly({10, 10}, {2, 2}, 6), Error);
  EXPECT_THROW(cut_evenly({10, 0}, {}, 1), Error);
  EXPECT_THROW(cut_evenly({INT64_MAX, 2}, {}, 1), Error);
}

RC_GTEST_PROP(Boxes, AnOverlapIsFoundIfAnyCellHasTwoRanks, (std::uint64_t seed)) {
  GridDice dice(seed);
  const Indices shape = dice.shape();
  std::vector<GridBox> boxes = dice.boxes(shape, static_cast<int>(dice.between(1, 12)));
  boxes.push_back(dice.boxes(shape, 12)[0]);
  const auto pair = find_overlap(shape, boxes);
  const std::vector<GridBox> suspects =
      pair ? std::vector{boxes[pair->first], boxes[pair->second]} : boxes;
  RC_ASSERT(pair.has_value() == std::ranges::any_of(cells_of(shape), [&](const Indices& cell) {
              return holders(suspects, cell) > 1;
            }));
}

RC_GTEST_PROP(Boxes, LinkedRanksAreThoseThatCellsConnect, (std::uint64_t seed)) {
  GridDice dice(seed);
  const Indices shape = dice.shape();
  const auto ranks = static_cast<int>(dice.between(1, 12));
  const std::vector<GridBox> from = dice.boxes(shape, ranks);
  const std::vector<GridBox> to = dice.boxes(shape, ranks);
  std::vector<int> group(ranks);
  std::iota(group.begin(), group.end(), 0);
  for (const Indices& cell : cells_of(shape)) {
    const auto has_it = [&](const GridBox& box) { return has_cell(box, cell); };
    const auto source = std::ranges::find_if(from, has_it) - from.begin();
    const auto target = std::ranges::find_if(to, has_it) - to.begin();
    if (source != ranks && target != ranks)
      std::ranges::replace(group, int{group[source]}, int{group[target]});
  }
  std::vector<int> wanted;
  for (int rank = 0; rank < ranks; ++rank) {
    if (group[rank] == group[0]) wanted.push_back(rank);
  }
  RC_ASSERT(linked_ranks(from, to, 0) == wanted);
}

RC_GTEST_PROP(Boxes, ASectionListsItsCellsInTheGridsOrder, (std::uint64_t seed)) {
  GridDice dice(seed);
  const Indices shape = dice.shape();
  const GridBox box = dice.boxes(shape, 2)[0];
  const GridBox cells = intersection(box, dice.boxes(shape, 2)[0]);
  const Indices none = dice.indices(shape.size(), 0, 0);
  const std::int64_t layers = dice.between(1, 3);
  ModelArray array(box, dice.storage(none, none, layers));
  array.fill(box, seed);
  ModelArray wanted(cells, {none, none, layers, {0, 1, 2, 3}});
  wanted.fill(cells, seed);

  const StoredBox stored(box, array.array(), "array");
  Packing packing(sizeof(std::uint64_t));
  packing.add(stored.section(cells));
  std::vector<std::uint64_t> packed(layers * cells.cells());
  packing.pack(stored.bytes().data(), 0, std::as_writable_bytes(std::span(packed)));
  RC_ASSERT(packed == wanted.values());
}

}  // namespace
}  // namespace landfall::test
