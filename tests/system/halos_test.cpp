#include "drawn_grids.hpp"
#include "harness.hpp"

namespace landfall::test {
namespace {

/// A ring of ranks with `cells` each, and a margin of as many on both sides.
struct Line {
  Line(const Team& team, std::int64_t cells, bool is_periodic = true)
      : grid(Decomposition::even(team, {team.size() * cells})),
        options{cells, cells, is_periodic},
        array(grid.box(), {cells, cells, 1, 0}),
        halo(grid, {array.array()}, options) {}

  void fill(int step) { array.fill(grid.box(), step); }
  bool is_filled(int step) const {
    return array.values() == array.model(step, [&](const Indices& cell) {
      return origin_in_halo(grid.shape(), grid.boxes(), grid.box(), options, cell);
    });
  }

  Decomposition grid;
  HaloOptions options;
  ModelArray array;
  HaloPlan halo;
};

TEST(Halos, DrawnHalosAgreeWithAPlainReference) {
  TestJob job;
  const Team team = job.world().split(0, -job.rank()).value();
  for (int seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    GridDice common(seed);
    GridDice own(hash_of(seed, job.rank()));
    const Indices shape = common.shape();
    const Decomposition grid =
        seed % 3 == 0 ? Decomposition::even(team, shape)
                      : Decomposition(team, shape, common.boxes(shape, job.size())[team.rank()]);
    const HaloOptions options = common.halo(shape.size());
    ModelArray one(grid.box(), own.storage(options.widths, options.widths_after, 1));
    ModelArray other(grid.box(),
                     own.storage(options.widths, options.widths_after, common.between(1, 2)));
    HaloPlan halo(grid, {one.array(), other.array()}, options);
    const auto origin_of = [&](const Indices& cell) {
      return origin_in_halo(shape, grid.boxes(), grid.box(), options, cell);
    };
    for (int step = 0; step < 4; ++step) {
      one.fill(grid.box(), step);
      other.fill(grid.box(), ~step);
      if (own.between(0, 1) == 0) halo.release();
      if (own.between(0, 1) == 0) {
        halo.run();
      } else {
        for (halo.start(); !halo.test();) std::this_thread::yield();
      }
      EXPECT_EQ(one.values(), one.model(step, origin_of));
      EXPECT_EQ(other.values(), other.model(~step, origin_of));
    }
    if (own.between(0, 1) == 0) halo.release();
  }
}

TEST(Halos, LargeBlocksArriveThoughTheirSourceIsDestroyedAtOnce) {
  TestJob job;
  for (int round = 0; round < 3; ++round) {
    Line line(job.world(), 40'000);
    for (int step = 0; step < round + 1; ++step) {
      line.fill(step);
      if (job.rank() == step) std::this_thread::sleep_for(milliseconds(20));
      line.halo.run();
      if (step == round) HaloPlan(std::move(line.halo)).wait();
      EXPECT_TRUE(line.is_filled(step));
    }
  }
}

TEST(Halos, AStepWaitsOnlyForNeighboursAndSparesUnreleasedMargins) {
  TestJob job;
  for (const std::int64_t cells : {1, 30'000}) {
    Line line(job.world(), cells, false);
    line.fill(1);
    const std::vector<std::uint64_t> before = line.array.values();
    // Rank 2 has a neighbour on its own node, and one on another.
    if (job.rank() != 2) line.halo.start();
    if (std::abs(job.rank() - 2) > 1) line.halo.wait();
    job.world().barrier();
    if (job.rank() == 2) {
      std::this_thread::sleep_for(milliseconds(50));
      EXPECT_EQ(line.array.values(), before);
    } else if (std::abs(job.rank() - 2) == 1) {
      EXPECT_FALSE(line.halo.test());
    }
    job.world().barrier();
    if (job.rank() == 2) line.halo.start();
    line.halo.wait();
    EXPECT_TRUE(line.is_filled(1));
  }
}

TEST(Halos, AStartedStepGoesOnWithoutItsRank) {
  TestJob job;
  Line line(job.world(), 100'000);
  const Buffer<std::uint64_t> finished = job.allocate<std::uint64_t>(1);
  line.fill(1);
  line.halo.start();
  if (job.rank() == 2) {
    EXPECT_TRUE(eventually(
        [&] { return std::cmp_equal(std::atomic_ref(finished[0]).load(), job.size() - 1); }));
  }
  line.halo.wait();
  if (job.rank() != 2) job.atomic_add(finished.data(), 1, 2);
  EXPECT_TRUE(line.is_filled(1));
  job.world().barrier();
}

TEST(Halos, TheBoxMayChangeOnceAStepHasStarted) {
  TestJob job;
  std::array<int, 3> cells{};
  HaloPlan halo(Decomposition::even(job.world(), {job.size()}), {grid_array(cells, {.margins = 1})},
                {.widths = 1, .periodic = true});
  for (int step = 0; step < 500; ++step) {
    cells[1] = step * 100 + job.rank();
    halo.start();
    cells[1] = -1;
    halo.wait();
    EXPECT_EQ(cells, (std::array{step * 100 + job.previous(), -1, step * 100 + job.next()}));
  }
}

TEST(Halos, EachStepMayHaveOtherArrays) {
  TestJob job;
  std::array<std::array<int, 3>, 3> levels{};
  HaloPlan halo(Decomposition::even(job.world(), {job.size()}),
                {grid_array(levels[0], {.margins = 1})}, {.widths = 1, .periodic = true});
  for (int level = 0; level < 3; ++level) {
    levels[level][1] = level * 100 + job.rank();
    halo.use(levels[level]);
    halo.run();
  }
  for (int level = 0; level < 3; ++level) EXPECT_EQ(levels[level][2], level * 100 + job.next());
  EXPECT_TRUE(fails(Code::invalid_argument,
                    "array 1 has 8 bytes, but the halo was made for one of 12",
                    [&] { halo.use(std::span(levels[0]).first(2)); }));
  std::array<float, 3> reals{};
  EXPECT_TRUE(fails(Code::invalid_argument, "holds f32, but the halo was made for i32",
                    [&] { halo.use(reals); }));
  halo.release();
  EXPECT_TRUE(fails(Code::invalid_argument, "must keep its arrays", [&] { halo.use(levels[0]); }));
}

TEST(Halos, WithoutArraysTheWidthCostsNothing) {
  TestJob job;
  HaloPlan halo(Decomposition::even(job.world(), {job.size(), 2}), {},
                {.widths = std::int64_t{1} << 31, .periodic = true});
  EXPECT_NO_THROW(halo.run());
}

TEST(Halos, WhatDoesNotFitIsRefused) {
  TestJob job;
  const auto grid = Decomposition::even(job.world(), {job.size()});
  Buffer<double> cells = job.allocate_private<double>(3);
  const GridArray array = grid_array(std::span(cells), {.margins = 1});
  EXPECT_TRUE(
      fails(Code::invalid_argument, "needs `widths`", [&] { HaloPlan(grid, {array}, {}); }));
  EXPECT_TRUE(fails(Code::invalid_argument, "array 1 of 1 has margins of 1 before and 1 after",
                    [&] { HaloPlan(grid, {array}, {.widths = 2}); }));
  EXPECT_TRUE(fails(Code::mismatch, "ranks 0 and 4 differ in the widths",
                    [&] { HaloPlan(grid, {array}, {.widths = 1, .periodic = job.rank() == 4}); }));
  HaloPlan halo(grid, {array}, {.widths = 1});
  halo.release();
  EXPECT_TRUE(fails(Code::invalid_argument, "already released", [&] { halo.release(); }));
  EXPECT_TRUE(fails(Code::invalid_argument, "plan uses it", [&] { cells.reset(); }));
  halo.start();
  EXPECT_TRUE(fails(Code::invalid_argument, "wait for it first", [&] { halo.run(); }));
  halo.wait();
  cells.reset();
  EXPECT_TRUE(fails(Code::invalid_argument, "has been freed", [&] { halo.run(); }));
  expect_working(job.world());
}

TEST(Halos, OthersMayShareAnArrayButNotItsMargins) {
  TestJob job;
  const Team& world = job.world();
  std::array<int, 9> cells{};
  const auto grid = Decomposition::even(world, {job.size(), 1});
  const GridArray array = grid_array(cells, {.margins = 1});
  HaloPlan along(grid, {array}, {.widths = {1, 0}, .periodic = true});
  HaloPlan across(grid, {array}, {.widths = {0, 1}, .periodic = true});
  HaloPlan around(grid, {array}, {.widths = 1, .periodic = true});
  const std::span own = std::span(cells).subspan(4, 1);
  const std::span above = std::span(cells).subspan(1, 1);
  const std::vector<int> blocks(job.size(), 7);
  Plan into_margin = world.plan(make_exchange(Pattern::scatter, blocks, above));

  along.release();
  across.release();
  EXPECT_TRUE(
      fails(Code::invalid_argument, "would fill overlaps the margins", [&] { around.run(); }));
  EXPECT_TRUE(fails(Code::invalid_argument, "the margins of", [&] { into_margin.release(); }));
  world.scatter(blocks, own, 0);
  along.run();
  into_margin.release();
  EXPECT_TRUE(fails(Code::invalid_argument, "would fill", [&] { along.release(); }));
  across.run();
  EXPECT_EQ(cells, (std::array{0, 7, 0, 7, 7, 7, 0, 7, 0}));
}

TEST(Halos, LargeStepsEndBeforeTheirRankLeaves) {
  Job job(bootstrap());
  Line line(job.world(), 200'000);
  line.fill(1);
  line.halo.start();
  job.leave();
  line.halo.wait();
  EXPECT_TRUE(line.is_filled(1));
}

TEST(FailedGrids, AHaloThatCouldNotStartIsNeverDone) {
  Job job(bootstrap());
  Line started(job.world(), 10);
  Line run(job.world(), 10);
  end_together(job);
  EXPECT_TRUE(fails(Code::rank_aborted, "halo step 1", [&] { started.halo.start(); }));
  EXPECT_TRUE(fails(Code::rank_aborted, "halo step 1", [&] { run.halo.run(); }));
  for (Line* line : {&started, &run}) {
    EXPECT_TRUE(fails(Code::rank_aborted, "halo step 1", [&] { line->halo.test(); }));
    EXPECT_TRUE(fails(Code::rank_aborted, "halo step 1", [&] { line->halo.wait(); }));
  }
}

TEST(StrandedHalo, ANeighbourThatLeavesEndsTheJob) {
  Job job(bootstrap());
  const Team team = job.world().split(job.rank() == 0 ? 0 : 1, 0).value();
  Line line(job.world(), 10);
  EXPECT_TRUE(fails(Code::rank_aborted, "it is leaving the job, but rank 1 waits in a halo", [&] {
    if (job.rank() == 0) job.leave();
    if (job.rank() != 1) team.barrier();
    while (true) line.halo.run();
  }));
}

TEST(StrandedHalo, AnAbortFailsEveryStep) {
  Job job(bootstrap());
  Line line(job.world(), 10);
  EXPECT_TRUE(fails(Code::rank_aborted, "halo step", [&] {
    for (int step = 0;; ++step) {
      if (job.rank() == 3 && step == 5) job.abort("on purpose");
      line.halo.run();
    }
  }));
  EXPECT_TRUE(fails(Code::rank_aborted, "on purpose", [&] { line.halo.start(); }));
}

}  // namespace
}  // namespace landfall::test
