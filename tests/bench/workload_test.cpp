#include "bench/workload.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <numeric>

#include "base/hash.hpp"
#include "bench/stamp.hpp"

namespace landfall::bench {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

BenchOptions parse(const std::string& line) {
  CLI::App app;
  BenchOptions options;
  add_bench_options(app, options);
  app.parse(line);
  return options;
}

TEST(Stamp, ShowsAChangeInAnyByteOfAnySize) {
  for (const std::size_t size : {1, 7, 8, 9, 8193}) {
    std::vector<std::byte> storage(size + 2);
    const auto block = std::span(storage).subspan(1, size);
    stamp(block, hash_of(1, 2, 3));
    ASSERT_TRUE(is_stamped(block, hash_of(1, 2, 3)));
    ASSERT_EQ(storage.front() | storage.back(), std::byte{0});
    for (std::byte& byte : block) {
      byte ^= std::byte{0x80};
      ASSERT_FALSE(is_stamped(block, hash_of(1, 2, 3)));
      byte ^= std::byte{0x80};
    }
  }
}

TEST(Workload, CountsStaleAndMisplacedBlocks) {
  const BenchOptions options = parse("alltoall --block 100");
  const Workload mine(options, 0, 3);
  std::vector<std::byte> send(300);
  std::vector<std::byte> receive(300);
  for (int source = 0; source < 3; ++source) {
    Workload(options, source, 3).fill({send, {}}, 7);
    std::copy_n(send.begin(), 100, receive.begin() + 100 * source);
  }
  EXPECT_EQ(mine.count_wrong_blocks({send, receive}, 7), 0);
  EXPECT_EQ(mine.count_wrong_blocks({send, receive}, 8), 3);
  std::swap_ranges(receive.begin(), receive.begin() + 100, receive.begin() + 200);
  EXPECT_EQ(mine.count_wrong_blocks({send, receive}, 7), 2);
}

TEST(Workload, CountsABlockOfAnotherTeam) {
  const BenchOptions options = parse("alltoall --block 64 --teams 2");
  std::vector<std::byte> block(64);
  Workload(options, 1, 2).fill({block, {}}, 7);
  EXPECT_EQ(Workload(options, 1, 2).count_wrong_blocks({{}, block}, 7), 0);
  EXPECT_EQ(Workload(options, 0, 2).count_wrong_blocks({{}, block}, 7), 1);
}

TEST(Workload, CountsAWrongSum) {
  const Workload first_of_two(parse("allreduce --block 64"), 0, 2);
  std::vector<double> values(8);
  const Buffers buffers{{}, std::as_writable_bytes(std::span(values))};
  first_of_two.fill(buffers, 0);
  EXPECT_EQ(first_of_two.count_wrong_blocks(buffers, 0), 1);
  for (double& value : values) value += 2 * value;
  EXPECT_EQ(first_of_two.count_wrong_blocks(buffers, 0), 0);
}

TEST(Workload, SkewGivesAFewRanksMostBytesAndKeepsTheMean) {
  std::vector<double> received(64);
  for (int rank = 0; rank < 64; ++rank) {
    received[rank] = Workload(parse("alltoallv --skew"), rank, 64).receive().bytes;
  }
  std::ranges::sort(received, std::greater());
  const double total = std::reduce(received.begin(), received.end());
  EXPECT_NEAR(total / (64 * 64), 8192, 400);
  EXPECT_GT(std::reduce(received.begin(), received.begin() + 4), total / 2);
}

TEST(Workload, DensityLeavesPairsEmpty) {
  const Workload workload(parse("alltoallv --density 0.1"), 5, 1000);
  EXPECT_NEAR(std::ranges::count(workload.send().counts, 0), 900, 40);
}

TEST(BenchOptions, SurviveBeingHandedOn) {
  std::string line;
  for (const std::string& argument : to_arguments(
           parse("alltoallv --block '12 KiB' --steps 7 --warmup 0 --skew 0.7 --density 0.25 "
                 "--teams 3 --sizes-seed 9 --plan --compute 250us --json"))) {
    line += argument + " ";
  }
  const BenchOptions options = parse(line);
  EXPECT_EQ(options.operation, BenchOperation::alltoallv);
  EXPECT_EQ(std::tie(options.block_bytes, options.steps, options.warmup, options.sizes_seed),
            std::tuple(12288U, 7, 0, 9U));
  EXPECT_EQ(std::tie(options.skew, options.density), std::tuple(0.7, 0.25));
  EXPECT_EQ(options.compute, std::chrono::microseconds(250));
  EXPECT_EQ(options.teams, 3);
  EXPECT_TRUE(options.plan && options.json);
}

TEST(BenchOptions, NameWhatIsWrong) {
  for (const auto& test : {std::pair{"allforone", "none of alltoall"},
                           {"alltoall --block lots", "--block"},
                           {"alltoall --steps 0", "--steps"},
                           {"alltoall --skew", "--skew: needs alltoallv"},
                           {"alltoallv --skew much", "--skew"},
                           {"gatherv --density 0.5", "--density"},
                           {"allreduce --block 9", "multiple of 8"},
                           {"put --teams 2", "--teams"},
                           {"alltoall --teams 0", "--teams"},
                           {"barrier --plan", "has no plan"},
                           {"alltoall --compute 1ms", "--plan"}}) {
    EXPECT_THAT([&] { parse(test.first); }, ThrowsMessage<CLI::ParseError>(HasSubstr(test.second)));
  }
}

}  // namespace
}  // namespace landfall::bench
