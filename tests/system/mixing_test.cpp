// One-sided calls on the buffers of collectives and plans, just before and just after them.

#include "harness.hpp"

namespace landfall::test {
namespace {

constexpr int kRounds = 12;
/// An allreduce in votes, in one exchange if the team is small, and in slices.
constexpr std::array<std::size_t, 4> kCounts = {2, 128, 300, 9000};

/// Puts that later ones to the same target queue behind.
class Ballast {
 public:
  explicit Ballast(Job& job) : job_(job), bytes_(job.allocate<char>(100'000)) {}
  void send_to(int target) { job_.put(bytes_.data(), source_, target), job_.fence(target); }

 private:
  Job& job_;
  Buffer<char> bytes_;
  std::vector<char> source_ = std::vector<char>(bytes_.size());
};

TEST(Calls, AnAllreducesResultIsInPlaceEverywhereWhenAnyRankReturns) {
  TestJob job;
  for (const std::size_t count : kCounts) {
    auto values = job.allocate<std::int64_t>(count);
    for (int round = 0; round < kRounds; ++round) {
      // A member that sleeps in its hook copies its result late.
      const int slow = round % job.size();
      if (job.rank() == slow)
        job.while_waiting([] { std::this_thread::sleep_for(milliseconds(2)); });
      if (job.previous() == slow && round % 3 == 0) std::this_thread::sleep_for(milliseconds(5));
      std::ranges::fill(values, 1);
      job.world().allreduce(values, Reduction::sum);
      job.while_waiting({});
      std::array<std::int64_t, 1> seen{};
      job.get(seen, values.data(), job.previous());
      job.atomic_add(&values[count - 1], 1000, job.previous());
      job.world().barrier();
      EXPECT_EQ(seen[0], job.size()) << count;
      EXPECT_EQ(values[count - 1], job.size() + 1000) << count;
    }
  }
}

TEST(Calls, AnAllreduceCountsEveryEarlierPutAndAtomic) {
  TestJob job;
  Ballast ballast(job);
  for (const std::size_t count : kCounts) {
    auto symmetric = job.allocate<std::int64_t>(count);
    std::vector<std::int64_t> ordinary(count);
    for (int round = 0; round < kRounds / 3; ++round) {
      // In every other round only the target's values are symmetric.
      const int target = round % job.size();
      const std::span values =
          round % 2 == 0 || job.rank() == target ? std::span(symmetric) : ordinary;
      std::ranges::fill(values, 1);
      job.world().barrier();
      if (job.previous() == target) {
        ballast.send_to(target);
        job.put(symmetric.data(), std::array<std::int64_t, 1>{101}, target);
        job.atomic_add(&symmetric[count - 1], 1000, target);
      }
      job.world().allreduce(values, Reduction::sum);
      EXPECT_EQ(values.front(), job.size() + 100) << count;
      EXPECT_EQ(values.back(), job.size() + 1000) << count;
    }
  }
}

enum class How { blocking, plan, put_before_release, put_after_release };

/// Each rank overwrites its successor's whole receive area, and changes a word that it will send.
void expect_writes_before_blocks(How how) {
  TestJob job;
  Ballast ballast(job);
  const std::size_t block = 100;
  auto send = job.allocate<std::uint64_t>(block * job.size());
  auto receive = job.allocate<std::uint64_t>(send.size());
  const Sizes rubbish(receive.size(), 7);
  Plan plan = job.world().plan_alltoall(send, receive);
  for (int round = 0; round < kRounds / 2; ++round) {
    fill_alltoall(job.world(), send, round);
    send[send.size() - 1] -= 5;
    job.world().barrier();
    const bool writes = round % 2 == 0 || job.rank() == round % job.size();
    if (how == How::put_after_release) plan.release();
    if (round % 2 != 0 && job.previous() != round % job.size()) send[send.size() - 1] += 5;
    if (writes) {
      ballast.send_to(job.next());
      job.put(receive.data(), rubbish, job.next());
      job.atomic_add(receive.data(), 1, job.next());
      job.atomic_add(&send[send.size() - 1], 5, job.next());
    }
    if (how == How::put_before_release) plan.release();
    if (how == How::blocking) {
      job.world().alltoall(send, receive);
    } else {
      plan.start();
      plan.wait();
    }
    EXPECT_TRUE(holds_alltoall(job.world(), receive, round));
    Sizes theirs(block);
    job.get(theirs, &receive[block * job.previous()], job.next());
    EXPECT_TRUE(holds(theirs, {job.previous(), job.next(), round}));
    job.world().barrier();
  }
}

TEST(Calls, EarlierWritesLandBeforeTheBlocksOfACall) { expect_writes_before_blocks(How::blocking); }
TEST(Calls, EarlierWritesLandBeforeTheBlocksOfAPlan) { expect_writes_before_blocks(How::plan); }
TEST(Calls, WritesBeforeAReleaseLandBeforeTheBlocks) {
  expect_writes_before_blocks(How::put_before_release);
}
TEST(Calls, WritesAfterAReleaseLandBeforeTheBlocks) {
  expect_writes_before_blocks(How::put_after_release);
}

TEST(Calls, APackedCopyHasEveryEarlierPutAndIsUnpackedBeforeAnyRankReturns) {
  TestJob job;
  Ballast ballast(job);
  const Sizes extents = {2000UL * job.size()};
  const std::vector<std::int64_t> strides = {16};
  auto words = job.allocate<std::uint64_t>(2 * extents[0]);
  const Layout every_other{{}, {}, extents, strides};
  const Exchange in_place =
      make_exchange(Pattern::alltoall, words, words, 0, every_other, every_other);
  Plan plan = job.world().plan(in_place);
  const auto last_of = [&](int member) { return &words[4000 * (member + 1) - 2]; };
  for (std::uint64_t round = 1; round <= kRounds; ++round) {
    if (job.rank() == static_cast<int>(round) % job.size()) ballast.send_to(job.next());
    job.put(last_of(job.previous()), std::array{round}, job.next());
    round % 2 == 0 ? job.world().run(in_place) : plan.start();
    plan.wait();
    std::array<std::uint64_t, 1> seen{};
    job.get(seen, last_of(job.next()), job.previous());
    EXPECT_EQ(seen[0], round);
    job.world().barrier();
  }
}

/// Runs `body(remote, local, round)`, with `local` in each kind of memory. The get or put that it
/// starts at the successor's `remote` is slow.
template <class Body>
void with_slow_transfers(TestJob& job, std::size_t count, Body body) {
  Ballast ballast(job);
  auto remote = job.allocate<std::uint64_t>(count);
  auto symmetric = job.allocate<std::uint64_t>(count);
  auto own = job.allocate_private<std::uint64_t>(count);
  Sizes ordinary(count);
  std::uint64_t round = 0;
  for (const Words local : {Words(symmetric), Words(own), Words(ordinary)}) {
    std::ranges::fill(remote, ++round);
    std::ranges::fill(local, 100 + round);
    job.world().barrier();
    ballast.send_to(job.next());
    body(Words(remote), local, round);
    job.world().barrier();
  }
}

/// Each way to run an alltoall. `transfer` comes just before it, and before any release.
void alltoall_after(const std::function<void()>& transfer, Job& job, int way, Words send,
                    Words receive) {
  const Exchange exchange = make_exchange(Pattern::alltoall, send, receive);
  if (way < 2) {
    transfer();
    return way == 0 ? job.world().run(exchange) : job.world().start(exchange).wait();
  }
  Plan plan = job.world().plan(exchange);
  transfer();
  if (way == 3) plan.release();
  plan.start();
  plan.wait();
}

TEST(Calls, AnExchangeWaitsForTransfersThatUseItsBuffers) {
  TestJob job;
  Sizes other(400UL * job.size());
  for (int way = 0; way < 4; ++way) {
    for (const std::string_view use : {"get to send", "in place", "get to receive", "put"}) {
      with_slow_transfers(job, other.size(), [&](Words remote, Words local, std::uint64_t round) {
        std::ranges::fill(other, 0);
        const auto transfer = [&] {
          use == "put" ? job.start_put(remote.data(), local, job.next())
                       : job.start_get(local, remote.data(), job.next());
        };
        const bool sends = use == "get to send" || use == "in place";
        const Words receive = use == "get to send" ? other : local;
        alltoall_after(transfer, job, way, sends ? local : other, receive);
        EXPECT_EQ(std::ranges::count(receive, sends ? round : 0), receive.size()) << use << way;
        EXPECT_EQ(std::ranges::count(remote, use == "put" ? 100 + round : round), remote.size());
      });
    }
  }
}

TEST(Calls, AnAllreduceWaitsForAGetIntoItsValues) {
  TestJob job;
  for (const std::size_t count : kCounts) {
    with_slow_transfers(job, count, [&](Words remote, Words local, std::uint64_t round) {
      job.start_get(local, remote.data(), job.next());
      job.world().allreduce(local, Reduction::sum);
      EXPECT_EQ(std::ranges::count(local, round * job.size()), count);
    });
  }
}

TEST(Calls, ACheckpointHasEveryEarlierPutAndGet) {
  TestJob job;
  job.checkpoint(0);  // The first has further steps.
  with_slow_transfers(job, 400, [&](Words remote, Words local, std::uint64_t round) {
    job.start_get(local.subspan(1), &remote[1], job.next());
    job.put(remote.data(), std::array{round + 1}, job.next());
    job.checkpoint(round, remote, local);
    job.restore(remote, local);
    EXPECT_EQ(remote[0], round + 1);
    EXPECT_EQ(local.back(), round);
  });
}

TEST(Calls, ARestoresArraysAreInPlaceEverywhereWhenAnyRankReturns) {
  TestJob job;
  auto halo = job.allocate<std::uint64_t>(2);
  Sizes field(job.rank() == 0 ? 1 << 20 : 0);  // So that rank 0 comes to its halo late.
  halo[0] = halo[1] = 1;
  job.checkpoint(0, field, halo);
  for (int round = 0; round < kRounds / 3; ++round) {
    halo[0] = 0;
    job.restore(field, halo);
    std::array<std::uint64_t, 1> seen{};
    job.get(seen, halo.data(), job.next());
    job.atomic_add(&halo[1], 1, job.next());
    job.world().barrier();
    EXPECT_EQ(seen[0], 1);
    EXPECT_EQ(halo[1], 2);
  }
}

}  // namespace
}  // namespace landfall::test
