// one-node-bench: node 0 does its whole part of an all-to-all. Each other node has one rank, which
// stands for as many as node 0 has, and exchanges blocks only with that. See benchmarks/one-node.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <climits>
#include <numeric>

#include "base/hash.hpp"
#include "landfall/landfall.hpp"
#include "settings/checked_option.hpp"
#include "settings/settings.hpp"
#include "slowest_rank.hpp"

namespace {

using Word = std::uint64_t;
constexpr int kWarmUpSteps = 10;

/// A rank's blocks, plan after plan. In each, a rank of node 0 has one for each peer, and a peer
/// has one for each such rank.
struct Blocks {
  int rank = 0;
  int first_partner = 0;
  int partners = 0;
  int plans = 0;
  std::size_t words = 0;  ///< In a block.
  std::span<Word> send = {};
  std::span<Word> receive = {};

  int partner_of(int block) const { return first_partner + block % partners; }
  /// Only the first `count` words of each block.
  void fill(int step, std::size_t count) const {
    for (int block = 0; block < plans * partners; ++block) {
      const std::span part = send.subspan(block * words, count);
      std::iota(part.begin(), part.end(),
                landfall::hash_of(step, rank, partner_of(block), block / partners));
    }
  }
  std::uint64_t count_wrong(int step, std::size_t count) const {
    std::uint64_t wrong = 0;
    for (int block = 0; block < plans * partners; ++block) {
      Word expected = landfall::hash_of(step, partner_of(block), rank, block / partners);
      wrong += std::ranges::any_of(receive.subspan(block * words, count),
                                   [&](Word word) { return word != expected++; });
    }
    return wrong;
  }
};

/// False if a block was wrong.
bool measure(landfall::Job& job, const Blocks& blocks, int steps) {
  const landfall::Team& world = job.world();
  std::vector<std::uint64_t> counts(job.size());
  std::fill_n(&counts[blocks.first_partner], blocks.partners, blocks.words);
  const std::size_t each = blocks.partners * blocks.words;
  std::vector<landfall::Plan> plans;
  plans.reserve(blocks.plans);
  for (std::size_t at = 0; at < blocks.send.size(); at += each) {
    plans.push_back(world.plan_alltoallv(blocks.send.subspan(at, each), {counts},
                                         blocks.receive.subspan(at, each), {counts}));
  }
  std::uint64_t wrong = 0;
  const auto run = [&](int step, std::size_t checked_words) {
    blocks.fill(step, checked_words);
    for (landfall::Plan& plan : plans) plan.start();
    for (landfall::Plan& plan : plans) plan.wait();
    wrong += blocks.count_wrong(step, checked_words);
  };

  for (int step = -kWarmUpSteps; step < 0; ++step) run(step, blocks.words);
  world.barrier();
  std::vector<double> times;
  for (auto last = Clock::now(); std::ssize(times) < steps;) {
    run(static_cast<int>(times.size()), 1);
    const auto began = std::exchange(last, Clock::now());
    times.push_back(std::chrono::duration<double, std::milli>(last - began).count());
  }
  run(steps, blocks.words);

  wrong = world.allreduce(wrong, landfall::Reduction::sum);
  if (job.rank() != 0) return wrong == 0;
  std::ranges::sort(times);
  fmt::print(R"({{"peers":{},"steps_per_second":{:.1f},"p50_ms":{:.2f},"p99_ms":{:.2f},)"
             R"("wrong_blocks":{}}})"
             "\n",
             job.nodes() - 1, 1000 * steps / std::reduce(times.begin(), times.end()), median(times),
             times[(times.size() * 99 - 1) / 100], wrong);
  return wrong == 0;
}

}  // namespace

int main(int argc, char** argv) try {
  CLI::App app("Times one node's part of an all-to-all. Start it with benchmarks/one-node.");
  std::size_t block = 8 << 10;
  int steps = 200;
  bool is_ordinary = false;
  bool are_apart = false;
  landfall::add_size(app, "--block", "Bytes between two ranks, rounded up to 8", block);
  landfall::add_count(app, "--steps", "Steps to time", steps, 1, INT_MAX);
  app.add_flag("--malloc", is_ordinary, "Node 0 has its blocks in ordinary memory");
  app.add_flag("--apart", are_apart, "Each rank that a peer stands for has a plan of its own");
  CLI11_PARSE(app, argc, argv);

  landfall::Job job;
  const int peers = job.nodes() - 1;
  const int local_ranks = job.size() - peers;
  const bool is_timed = job.node() == 0;
  const std::size_t words = (std::max<std::size_t>(block, 1) - 1) / sizeof(Word) + 1;
  Blocks blocks{.rank = job.rank(),
                .first_partner = is_timed ? local_ranks : 0,
                .partners = is_timed ? peers : local_ranks,
                .plans = are_apart ? local_ranks : 1,
                .words = are_apart ? words : words * local_ranks};
  const std::size_t side = blocks.words * blocks.plans * blocks.partners;
  std::vector<Word> ordinary(is_ordinary && is_timed ? 2 * side : 0);
  const auto own = job.allocate_private<Word>(2 * side - ordinary.size());
  const std::span<Word> both = ordinary.empty() ? std::span<Word>(own) : std::span(ordinary);
  blocks.send = both.first(side);
  blocks.receive = both.last(side);
  return measure(job, blocks, steps) ? 0 : 1;
} catch (const std::exception& error) {
  landfall::print_failure("one-node-bench", error.what());
  return 1;
}
