#include "drawn_grids.hpp"
#include "harness.hpp"

namespace landfall::test {
namespace {

constexpr int kDraws = 40;

TEST(Grids, DrawnTransposesAgreeWithAPlainReference) {
  TestJob job;
  for (int seed = 0; seed < kDraws; ++seed) {
    SCOPED_TRACE(seed);
    GridDice common(seed);
    GridDice own(hash_of(seed, job.rank()));
    const Indices shape = common.shape();
    const std::vector<GridBox> sources = common.boxes(shape, job.size());
    const Decomposition from(job.world(), shape, sources[job.rank()]);
    const Decomposition to =
        seed % 3 == 0
            ? Decomposition::even(job.world(), shape)
            : Decomposition(job.world(), shape, common.boxes(shape, job.size())[job.rank()]);
    const std::int64_t layers = common.between(1, 3);
    const Indices none = common.indices(shape.size(), 0, 0);
    ModelArray source(from.box(), own.storage(none, none, layers));
    ModelArray destination(to.box(), own.storage(none, none, layers));
    Plan plan = plan_transpose(from, source.array(), to, destination.array());
    for (int step = 0; step < 2; ++step) {
      source.fill(from.box(), step);
      plan.start();
      plan.wait();
      EXPECT_EQ(destination.values(), destination.model(step, [&](const Indices& cell) {
        return has_cell(to.box(), cell) && is_held(sources, cell) ? cell : Indices();
      }));
    }
  }
}

/// The rest of the source is rubbish until all ranks have had the time to send what is ready.
TEST(Grids, DrawnTransposesSendOnlyWhatIsReadyInMemory) {
  TestJob job;
  for (int seed = 0; seed < kDraws; ++seed) {
    SCOPED_TRACE(seed);
    GridDice common(seed);
    GridDice own(seed % 4 == 0 ? hash_of(seed, job.rank()) : ~seed);
    const Indices shape = common.indices(3, 2, 9);
    const auto cut = [&] {
      Indices parts{1, 1, 1};
      parts[static_cast<int>(common.between(0, 2))] = 0;
      return Decomposition::even(job.world(), shape, parts);
    };
    const Decomposition from = cut();
    const Decomposition to = cut();
    const Indices none{0, 0, 0};
    const std::int64_t layers = 1 + seed % 3 / 2;
    ModelArray source(from.box(), own.storage(none, none, layers));
    ModelArray destination(to.box(), own.storage(none, none, layers));
    Plan plan = plan_transpose(from, source.array(), to, destination.array());
    source.fill(from.box(), 1);
    const auto done = static_cast<int>(own.between(1, 4));
    std::vector<std::uint64_t*> late;
    auto* element = reinterpret_cast<std::uint64_t*>(source.array().bytes.data());
    for (std::int64_t early = layers * from.box().cells() * done / 5;
         const std::uint64_t value : source.values()) {
      if (value != ModelArray::kUntouched && --early < 0) *late.emplace_back(element) = ~value;
      ++element;
    }
    plan.release();
    job.world().barrier();
    plan.ready(done, 5);
    job.world().barrier();
    for (std::uint64_t* value : late) *value = ~*value;
    plan.start();
    plan.wait();
    EXPECT_EQ(destination.values(), destination.model(1, [&](const Indices& cell) {
      return has_cell(to.box(), cell) ? cell : Indices();
    }));
  }
}

TEST(Grids, PencilsWaitOnlyForTheirRow) {
  TestJob job;
  const Indices shape{4, 9, 10};
  const auto from = Decomposition::even(job.world(), shape, {2, 0, 1});
  const auto to = Decomposition::even(job.world(), shape, {2, 1, 0});
  std::vector<float> source(from.box().cells());
  std::vector<float> destination(to.box().cells());
  Plan plan = plan_transpose(from, grid_array(source), to, grid_array(destination));
  for (const int row : {0, 2}) {
    if (from.box().first[0] == row) plan.start();
    plan.wait();
    job.world().barrier();
  }
}

TEST(Grids, ATransposeThatOneRankIsRefusedCanBeMadeAgain) {
  TestJob job;
  const Indices shape{4, 90, 100};
  const auto from = Decomposition::even(job.world(), shape, {2, 0, 1});
  const auto to = Decomposition::even(job.world(), shape, {2, 1, 0});
  std::vector<float> source(from.box().cells(), 1);
  std::vector<float> destination(to.box().cells());
  const auto make = [&](std::span<float> into) {
    return plan_transpose(from, grid_array(source), to, grid_array(into));
  };
  if (job.rank() == 4) {
    const Buffer<float> small = job.allocate_private<float>(1);
    EXPECT_TRUE(fails(Code::invalid_argument, "runs past the end of its buffer", [&] {
      make({small.data(), destination.size()});
    }));
  }
  Plan plan = make(destination);
  plan.start();
  plan.wait();
  EXPECT_THAT(destination, testing::Each(1));
}

/// Each row plans by itself. Were that the end, a fault would fail the call in one row only.
TEST(Grids, TheMakingOfATransposeEndsInAStepOfTheWholeTeam) {
  TestJob job;
  const auto from = Decomposition::even(job.world(), {2, 6, 6}, {2, 0, 1});
  const auto to = Decomposition::even(job.world(), {2, 6, 6}, {2, 1, 0});
  std::vector<float> cells(from.box().cells());
  const Plan plan = plan_transpose(from, grid_array(cells), to, grid_array(cells));
  const std::uint64_t last = job.last_step().step;
  job.world().barrier();
  EXPECT_EQ(job.last_step().step, last + 1);
}

/// Over 4 MiB of new pages are reserved in parts, and the job is checked between them.
TEST(FailedGrids, ACallThatReservesPagesNamesItsStep) {
  Job job(bootstrap());
  const auto grid = Decomposition::even(job.world(), {job.size(), 2 << 20}, {0, 1});
  const Decomposition swapped(job.world(), grid.shape(), grid.boxes()[job.rank() ^ 1]);
  std::vector<std::uint64_t> cells(2 << 20);
  const Team team = copy_of_world(job);
  end_together(job);
  const auto expect_named = [&](const char* words, const std::function<void()>& call) {
    EXPECT_TRUE(fails(Code::rank_aborted, words, call));
    EXPECT_THAT(call, testing::Throws<Error>(testing::Property(&Error::step, 1)));
  };
  expect_named("alltoall step 1 failed", [&] { team.alltoall(cells, cells); });
  expect_named("alltoall step 1 failed", [&] { team.plan_alltoall(cells, cells); });
  expect_named("alltoall step 1 failed",
               [&] { team.start(make_exchange(Pattern::alltoall, cells, cells)); });
  expect_named("allreduce step 1 failed", [&] { team.allreduce(cells, Reduction::sum); });
  EXPECT_TRUE(fails(Code::rank_aborted, "transpose step",
                    [&] { plan_transpose(grid, grid_array(cells), swapped, grid_array(cells)); }));
}

TEST(Grids, AllRanksHearOfAnOverlapOrAnotherShape) {
  TestJob job;
  const int rank = job.rank();
  EXPECT_TRUE(fails(Code::mismatch, "the boxes of ranks 1 and 4 overlap in 1 x 2 cells", [&] {
    Decomposition(job.world(), {10, 8},
                  rank == 4 ? GridBox{{1, 6}, {1, 2}} : GridBox{{rank, 0}, {1, 8}});
  }));
  EXPECT_TRUE(fails(Code::mismatch, "rank 0 gives a shape of 10 x 8, but rank 2 gives 10", [&] {
    Decomposition(job.world(), rank == 2 ? Indices{10} : Indices{10, 8}, {});
  }));
  EXPECT_TRUE(
      fails(Code::invalid_argument, "of 8 cells, but there the box has 3 from offset 6", [&] {
        Decomposition(job.world(), {10, 8}, {{rank, 6}, {1, 3}});
      }));
  expect_working(job.world());
}

TEST(Grids, ATransposeRefusesWhatDoesNotFit) {
  TestJob job;
  const auto rows = Decomposition::even(job.world(), {6, 6}, {0, 1});
  const auto columns = Decomposition::even(job.world(), {6, 6}, {1, 0});
  std::vector<double> one(6);
  std::vector<double> other(6);
  std::vector<std::int64_t> integers(6);
  EXPECT_TRUE(fails(
      Code::invalid_argument, "`source`: it has 6 elements, but this rank's box is 3 x 8",
      [&] { plan_transpose(rows, grid_array(one, {.margins = 1}), columns, grid_array(other)); }));
  EXPECT_TRUE(fails(Code::invalid_argument, "differ in their type",
                    [&] { plan_transpose(rows, grid_array(one), columns, grid_array(integers)); }));
  EXPECT_TRUE(fails(Code::invalid_argument, "a shape of 6 x 6, but `to` has 36", [&] {
    plan_transpose(rows, grid_array(one), Decomposition::even(job.world(), {36}),
                   grid_array(other));
  }));
  EXPECT_TRUE(fails(Code::mismatch, "ranks 0 and 3 differ in `to`", [&] {
    plan_transpose(rows, grid_array(one), job.rank() == 3 ? rows : columns, grid_array(other));
  }));
  expect_working(job.world());
}

}  // namespace
}  // namespace landfall::test
