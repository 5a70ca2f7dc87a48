// Every rank of a real job runs these tests together.
#include "model.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "patch.hpp"

namespace brinewave {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

landfall::Job* job = nullptr;

Grid grid_of(std::size_t length, std::size_t width) {
  const std::size_t ranks = job->size();
  return {ranks, length / ranks, width / ranks};
}

Model::Field swell(const Grid& grid) {
  return [grid](std::size_t x, std::size_t y) { return noisy_swell(grid.index(x, y), 1); };
}

void advance(Model& model, int steps) {
  for (int step = 0; step < steps; ++step) {
    model.begin_step();
    model.await_tiles();
    model.end_step();
  }
  model.settle();
}

/// A soliton that moves along x, on a wave along y. It is exact, and every term acts on it.
Complex soliton(const Grid& grid, std::size_t i, std::size_t j, double time) {
  constexpr double kHeight = 0.7;
  const double length = grid.extent(Axis::x) * kSpacing;
  const double kx = 4 * 2 * std::numbers::pi / length;
  const double ky = 2 * std::numbers::pi / (grid.extent(Axis::y) * kSpacing);
  const double x = i * kSpacing;
  const double phase =
      kx * x + ky * j * kSpacing + (kHeight * kHeight - kx * kx + 2 * ky * ky) * time;
  return std::polar(kHeight / std::cosh(kHeight * (x - length / 2 - 2 * kx * time)), phase);
}

TEST(Physics, FollowsAnExactSolitonInBothOrientations) {
  const Grid grid = grid_of(120, 24);
  for (const int steps : {100, 101}) {
    Model model(*job, grid, [&](std::size_t x, std::size_t y) { return soliton(grid, x, y, 0); });
    advance(model, steps);
    double error = 0;
    double change = 0;
    model.slab().for_each([&](std::size_t x, std::size_t y, const Complex& cell) {
      error = std::max(error, std::abs(cell - soliton(grid, x, y, steps * kTimeStep)));
      change = std::max(change, std::abs(cell - soliton(grid, x, y, 0)));
    });
    EXPECT_LT(error, kTimeStep * kTimeStep) << "the splitting is of second order";
    EXPECT_GT(job->world().allreduce(change, landfall::Reduction::max), 0.5);
  }
}

/// Runs three steps, then one in which the last rank's tiles are changed after they arrive.
void run_with_damage(const std::function<void(std::span<Complex>, std::span<Complex>)>& damage) {
  const Grid grid = grid_of(48, 24);
  Model model(*job, grid, swell(grid));
  advance(model, 3);
  model.begin_step();
  const std::span<Complex> tiles = model.await_tiles();
  if (job->rank() == job->size() - 1) {
    damage(tiles.first(grid.tile_cells()), tiles.last(grid.tile_cells()));
  }
  model.end_step();
  model.settle();
}

TEST(Audit, PassesUndamagedTiles) {
  EXPECT_NO_THROW(run_with_damage([](auto, auto) {}));
}

TEST(Audit, CatchesSwappedTilesOnEveryRank) {
  const auto swap = [](auto first, auto last) { std::ranges::swap_ranges(first, last); };
  EXPECT_THAT([&] { run_with_damage(swap); },
              ThrowsMessage<CheckFailed>(HasSubstr("step 4 did not receive")));
}

TEST(Audit, CatchesCellsSwappedWithinATile) {
  const auto swap = [](auto tile, auto) { std::swap(tile[0], tile[1]); };
  EXPECT_THROW(run_with_damage(swap), CheckFailed);
}

TEST(Audit, CatchesTheSmallestChange) {
  const auto nudge = [](auto tile, auto) { tile[5].real(std::nextafter(tile[5].real(), 9)); };
  EXPECT_THROW(run_with_damage(nudge), CheckFailed);
}

TEST(Audit, CatchesAFieldThatIsNotConserved) {
  const Grid grid = grid_of(48, 24);
  for (const double wrong : {1.0001, 1e200, std::nan("")}) {
    std::vector<Complex> cells(grid.slab_cells(), 1);
    const Slab slab(grid, job->rank(), cells);
    Audit audit(job->world(), grid);
    audit.check(slab);
    if (job->rank() == 0) cells[0] = wrong;
    EXPECT_THAT([&] { audit.check(slab); }, ThrowsMessage<CheckFailed>(HasSubstr("|A|^2")));
  }
}

TEST(Patch, CentresTheHighestWaveAndWrapsAround) {
  const Grid grid = grid_of(300, 24);
  const auto field = [&](std::size_t x, std::size_t y) {
    return x == 298 && y == 1 ? Complex(5) : noisy_swell(grid.index(x, y), 1);
  };
  const Model model(*job, grid, field);
  const Patch patch = gather_patch(job->world(), model.slab());
  EXPECT_EQ(patch.highest, 5);
  ASSERT_EQ(patch.cells.size(), job->rank() == 0 ? Patch::kSide * Patch::kSide : 0);
  for (std::size_t i = 0; i < patch.cells.size(); ++i) {
    const std::size_t x = (i / Patch::kSide + 298 - Patch::kSide / 2) % 300;
    const std::size_t y = (i % Patch::kSide + 240 + 1 - Patch::kSide / 2) % 24;
    ASSERT_EQ(patch.cells[i], field(x, y));
  }
}

}  // namespace
}  // namespace brinewave

int main(int argc, char** argv) {
  testing::InitGoogleTest(&argc, argv);
  landfall::Job job;
  brinewave::job = &job;
  return RUN_ALL_TESTS();
}
