#include <list>

#include "harness.hpp"
#include "settings/settings.hpp"

namespace landfall::test {
namespace {

/// Words of blocks that leave unasked, that a neighbour may carry, and that need many windows.
constexpr std::array<std::size_t, 3> kBlockWords = {1, 1100, 130'000};

/// An alltoall in private memory, whose blocks need not wait for the entry vote.
struct Planned {
  Planned(Job& job, std::size_t block_words, int step = 0)
      : send(job.allocate_private<std::uint64_t>(block_words * job.size())),
        receive(job.allocate_private<std::uint64_t>(send.size())),
        plan(job.world().plan_alltoall(send, receive)) {
    fill_alltoall(job.world(), send, step);
  }

  Buffer<std::uint64_t> send;
  Buffer<std::uint64_t> receive;
  Plan plan;
};

TEST(DataPath, ASignalPassesBlocksForARankThatAwaitsItBeforeItStarts) {
  TestJob job;
  auto signal = job.allocate<std::uint64_t>(1);
  auto heap = job.allocate<std::uint64_t>(50'000);
  Sizes letter(heap.size());
  const int last = job.size() - 1;
  for (int step = 0; const std::size_t words : kBlockWords) {
    Planned it(job, words, ++step);
    if (job.rank() == last) {
      job.wait_until(signal.data(), Compare::equal, step);
      EXPECT_TRUE(holds(heap, {0, last, step}));
    }
    it.plan.start();
    if (job.rank() == 0) {
      std::this_thread::sleep_for(milliseconds(20));  // The blocks take all that they can.
      fill(letter, {0, last, step});
      job.put_signal(heap.data(), letter, signal.data(), step, last);
    }
    it.plan.wait();
    EXPECT_TRUE(holds_alltoall(job.world(), it.receive, step));
  }
}

/// Reads a block while it may be landing, which is a race on purpose.
[[gnu::no_sanitize_thread]] void peek(const volatile std::uint64_t* block, std::uint64_t* copy,
                                      std::size_t words) {
  for (std::size_t i = 0; i < words; ++i) copy[i] = block[i];
}

TEST(DataPath, BlocksOfRanksThatAreOnTimeMoveWhileANeighbourIsLate) {
  TestJob job;
  auto signal = job.allocate<std::uint64_t>(1);
  const int late = job.size() - 1;
  for (std::uint64_t signals = 0; const std::size_t words : kBlockWords) {
    // Where ranks drive, the late one may be the carrier of its neighbours' small blocks.
    if (words != kBlockWords.back() && environment_value("LANDFALL_DRIVER") != "lanes") continue;
    Planned it(job, words);
    if (job.rank() == late) job.wait_until(signal.data(), Compare::equal, signals += late);
    it.plan.start();
    for (int source = 0; job.rank() != late && source < late; ++source) {
      if (job.node_of(source) == job.node()) continue;
      std::vector<std::uint64_t> block(words);
      EXPECT_TRUE(eventually([&] {
        peek(&it.receive[source * words], block.data(), words);
        return holds(block, {source, job.rank(), 0});
      })) << source;
    }
    if (job.rank() != late) job.atomic_add(signal.data(), 1, late);
    it.plan.wait();
    EXPECT_TRUE(holds_alltoall(job.world(), it.receive, 0));
  }
}

TEST(DataPath, AMismatchOfAnySizesGivesMemoryBackAndLeavesNoGapForAFence) {
  TestJob job;
  auto heap = job.allocate<std::uint64_t>(1000);
  auto send = job.allocate_private<std::uint64_t>(kBlockWords.back() * job.size());
  auto receive = job.allocate_private<std::uint64_t>(send.size());
  const int across = (job.rank() + job.size() / 2) % job.size();
  Sizes local(heap.size());
  for (int step = 0; step < 12; ++step) {
    const bool is_small = (job.rank() == step % job.size()) == (step % 3 != 0);
    const std::size_t words = is_small ? job.size() : send.size();
    EXPECT_TRUE(fails(Code::mismatch, "alltoall", [&] {
      job.world().alltoall(send.subspan(0, words), receive.subspan(0, words));
    }));
    fill(receive, {0, 0, step});
    for (const int label : {-1, step}) {
      fill(local, {job.rank(), across, label});
      job.put(heap.data(), local, across);
      job.fence(across);
    }
    job.get(local, heap.data(), across);
    EXPECT_TRUE(holds(local, {job.rank(), across, step}));
    expect_working(job.world(), step);
    EXPECT_TRUE(holds(receive, {0, 0, step}));
  }
}

TEST(DataPath, NothingLandsOnceAReleaseIsTakenBack) {
  TestJob job;
  for (int quitter = 0; quitter < job.size(); ++quitter) {
    Planned it(job, kBlockWords.back());
    it.plan.release();
    job.world().barrier();
    if (job.rank() == quitter) {
      std::this_thread::sleep_for(std::chrono::microseconds(300 * quitter));  // Amid the blocks.
      { const Plan dropped = std::move(it.plan); }
    } else {
      it.plan.start();
      EXPECT_TRUE(fails(Code::mismatch, "", [&] { it.plan.wait(); }));
    }
    fill(it.receive, {});
    expect_working(job.world());
    EXPECT_TRUE(holds(it.receive, {}));
  }
}

TEST(DataPath, FarMorePlansThanLanesTakeOrdersForAtOnce) {
  TestJob job;
  std::list<Planned> plans;
  for (int i = 0; i < 150; ++i) plans.emplace_back(job, 20, i);
  for (Planned& it : plans) it.plan.release();
  if (job.rank() % 2 == 1) plans.reverse();
  for (Planned& it : plans) it.plan.start();
  if (job.rank() % 2 == 1) plans.reverse();
  for (int i = 0; Planned & it : plans) {
    it.plan.wait();
    EXPECT_TRUE(holds_alltoall(job.world(), it.receive, i++));
    it.plan.release();
  }
}

}  // namespace
}  // namespace landfall::test
