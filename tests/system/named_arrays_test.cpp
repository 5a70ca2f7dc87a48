#include "drawn_grids.hpp"
#include "harness.hpp"

// Restores within one job. tests/restart/test_named_arrays.py has those on other ranks.

namespace landfall::test {
namespace {

/// A rank's array on a drawn decomposition, and all ranks' boxes with their margins.
struct Field {
  Field(const Team& team, const Indices& shape, std::span<const GridBox> boxes, std::uint64_t seed)
      : grid(team, shape, boxes[team.rank()]),
        storage(storage_of(team.rank(), seed)),
        array(grid.box(), storage) {
    for (int member = 0; member < team.size(); ++member) {
      GridBox& box = held.emplace_back(grid.boxes()[member]);
      const GridStorage theirs = storage_of(member, seed);
      for (int d = 0; d < shape.size() && box.cells() != 0; ++d) {
        box.first[d] -= theirs.margins[d];
        box.count[d] += theirs.margins[d] + theirs.margins_after[d];
      }
    }
  }

  GridStorage storage_of(int member, std::uint64_t seed) const {
    GridDice dice(hash_of(seed, member));
    const int dimensions = grid.shape().size();
    const Indices before = dice.indices(dimensions, 0, 1);
    return dice.storage(before, dice.indices(dimensions, 0, 1), 2);
  }
  auto with_name() {
    const std::span bytes = array.array().bytes;
    return named("u", Words(reinterpret_cast<std::uint64_t*>(bytes.data()), bytes.size() / 8), grid,
                 storage);
  }

  Decomposition grid;
  GridStorage storage;
  ModelArray array;
  std::vector<GridBox> held;
};

TEST(NamedArrays, DrawnRestoresGiveEachCellThatWasSavedAndLoseNone) {
  TestJob job;
  const Team team = job.world().split(0, -job.rank()).value();
  for (int seed = 0; seed < 25; ++seed) {
    SCOPED_TRACE(seed);
    GridDice dice(seed);
    const Indices shape = dice.shape();
    const std::vector<GridBox> boxes = dice.boxes(shape, job.size());
    Field saved(team, shape, boxes, seed);
    saved.array.fill(saved.held[team.rank()], seed);
    job.checkpoint(seed, saved.with_name());
    // Some of the saved cells, on other ranks.
    std::vector<GridBox> fewer(boxes.rbegin(), boxes.rend());
    for (GridBox& box : fewer) box.count[0] = dice.between(0, box.count[0]);
    for (const auto& [wanted, margins] :
         {std::pair(fewer, seed + 1), {boxes, seed + 1}, {boxes, seed}}) {
      Field field(team, shape, wanted, margins);
      EXPECT_EQ(job.restore(field.with_name()), seed);
      EXPECT_EQ(field.array.values(), field.array.model(seed, [&](const Indices& cell) {
        return is_held(saved.held, cell) ? cell : Indices();
      }));
    }
  }
}

TEST(NamedArrays, APartInAnotherOrderLeavesTheSavedSizes) {
  TestJob job;
  const auto rows = Decomposition::even(job.world(), {6, 6}, {0, 1});
  const Decomposition part(job.world(), {6, 6}, {{0, job.rank()}, {3, 1}});
  std::array<char, 3> floats{};
  std::array<char, 5> stations{};
  std::array<int, 8> h{};
  job.checkpoint(1, named("floats", floats), named("stations", stations),
                 named("h", h, rows, {.margins = {0, 1}}));
  EXPECT_TRUE(job.restore(named("h", std::span(h).first(3), part), named("stations", stations),
                          named("floats", floats)));
  EXPECT_THAT(job.saved_sizes(), testing::ElementsAre(3, 5, 6 * sizeof(int)));
}

/// Each rank keeps up the boundary cell that faces its own, and has stale values in the rest.
TEST(NamedArrays, AMarginComesFromItsOwnBoxOrElseFromTheOneThatItFaces) {
  TestJob job;
  const int me = job.rank();
  const auto grid = Decomposition::even(job.world(), {1, job.size()});
  const GridStorage storage{.margins = 1, .margins_after = {0, 1}};
  const std::array saved{-1, 10 + me, -2, -3, 20 + me, -4};
  job.checkpoint(1, named("u", saved, grid, storage));
  std::array<int, 6> u{};
  EXPECT_TRUE(job.restore(named("u", u, grid, storage)));
  EXPECT_EQ(u, saved);

  const Decomposition gathered(job.world(), grid.shape(),
                               me == 2 ? GridBox{{0, 1}, {1, 4}} : GridBox{});
  std::array<int, 12> all{};
  EXPECT_TRUE(job.restore(named("u", all, gathered, storage)));
  if (me == 2) {
    EXPECT_EQ(all, (std::array{10, 11, 12, 13, 14, 15, 20, 21, 22, 23, 24, 25}));
  }
}

/// Ranks count from the far end, and each one's padding reaches beyond the grid.
TEST(NamedArrays, PaddingNeverReplacesABoundary) {
  TestJob job;
  const int n = job.size();
  const Decomposition grid(job.world(), {n}, {n - 1 - job.rank(), 1});
  std::vector<int> u(3 + 20, -1);
  std::ranges::fill_n(u.begin(), 3, 7);
  job.checkpoint(1, named("u", u, grid, {.margins = 1, .margins_after = 21}));
  const Decomposition whole(job.world(), {n}, job.rank() == 1 ? GridBox{0, n} : GridBox{});
  std::vector<int> all(n + 2, job.rank() == 1 ? 0 : 7);
  EXPECT_TRUE(job.restore(named("u", all, whole, {.margins = 1})));
  EXPECT_THAT(all, testing::Each(7));
}

TEST(NamedArrays, TwoFieldsInOneArrayKeepTheirBoxes) {
  TestJob job;
  const int me = job.rank();
  const int last = job.size() - 1;
  for (const int shift : {0, 1}) {
    const int first = std::max(4 * me - shift, 0);
    const int n = 4 + (me == last ? shift : 0) - (me == 0 ? shift : 0);
    const Decomposition grid(job.world(), {4 * job.size()}, {first, n});
    std::vector<int> right(2 * n);
    for (int at = 0; at < 2 * n; ++at) right[at] = 100 * (at / n + 1) + first + at % n;
    std::vector<int> both = shift == 0 ? right : std::vector<int>(2 * n);
    const auto u = named("u", both, grid, {.margins = 0, .margins_after = n});
    const auto v = named("v", both, grid, {.margins = n, .margins_after = 0});
    if (shift == 0) job.checkpoint(1, u, v);
    EXPECT_TRUE(job.restore(u, v));
    EXPECT_EQ(both, right);
  }
}

TEST(NamedArrays, AStructureIsNoNumberOfItsSize) {
  TestJob job;
  const auto grid = Decomposition::even(job.world(), {job.size()});
  std::vector<double> numbers(1);
  std::vector<std::array<float, 2>> pairs(1);
  job.checkpoint(1, named("u", numbers, grid));
  EXPECT_TRUE(fails(Code::mismatch, "passes struct8 as array 'u', but saved f64",
                    [&] { std::ignore = job.restore(named("u", pairs, grid)); }));
  job.checkpoint(2, named("u", pairs));
  EXPECT_TRUE(fails(Code::mismatch, "passes f64 as array 'u', but saved struct8",
                    [&] { std::ignore = job.restore(named("u", numbers)); }));
}

TEST(NamedArrays, NoLayersAreSavedMovedAndToldFromSome) {
  TestJob job;
  const auto rows = Decomposition::even(job.world(), {5, 6}, {0, 1});
  const auto columns = Decomposition::even(job.world(), {5, 6}, {1, 0});
  std::vector<double> none;
  const GridStorage storage{.margins = 1, .layers = 0};
  job.checkpoint(1, named("t", none, rows, storage));
  EXPECT_TRUE(job.restore(named("t", none, columns, storage)));
  HaloPlan(rows, {grid_array(none, storage)}, {.widths = 1}).run();
  Plan plan = plan_transpose(rows, grid_array(none, storage), columns, grid_array(none, storage));
  plan.start();
  plan.wait();
  std::vector<double> some(job.rank() == 1 ? 6 : 0);
  EXPECT_TRUE(fails(Code::mismatch, "with 0 to 1 layers", [&] {
    job.checkpoint(2, named("t", some, rows, {.layers = job.rank() == 1 ? 1 : 0}));
  }));
}

}  // namespace
}  // namespace landfall::test
