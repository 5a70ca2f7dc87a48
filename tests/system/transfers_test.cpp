#include <sys/mman.h>

#include "harness.hpp"

namespace landfall::test {
namespace {

using Octets = std::span<std::uint8_t>;

/// Either side of what is copied inline, and more than all staging.
constexpr std::array<std::size_t, 6> kSizes = {0, 1, 64, 65, 8193, 2'000'003};

/// Runs `body(remote, local, step)` for each size and each kind of local memory.
template <class Body>
void for_each_transfer(TestJob& job, Body body) {
  auto heap = job.allocate<std::uint8_t>(kSizes.back() + 2);
  auto symmetric = job.allocate<std::uint8_t>(kSizes.back());
  auto own = job.allocate_private<std::uint8_t>(kSizes.back());
  std::vector<std::uint8_t> ordinary(kSizes.back());
  int step = 0;
  for (const std::size_t size : kSizes) {
    for (const Octets local : {Octets(symmetric), Octets(own), Octets(ordinary)}) {
      body(heap.subspan(1, size), local.first(size), ++step);
      job.world().barrier();
      EXPECT_EQ(heap[0] | heap[size + 1], 0);
      job.world().barrier();
    }
  }
}

TEST(Calls, AStartedPutGivesItsSourceBack) {
  TestJob job;
  for_each_transfer(job, [&](Octets remote, Octets local, int step) {
    fill(local, {job.rank(), job.next(), step});
    const TransferId put = job.start_put(remote.data(), local, job.next());
    if (step % 2 == 0) job.wait(put);
    EXPECT_TRUE(eventually([&] { return job.test(put); }));
    std::ranges::fill(local, 0);
    job.world().barrier();
    EXPECT_TRUE(holds(remote, {job.previous(), job.rank(), step}));
  });
}

TEST(Calls, AStartedGetSeesWhatIsBetweenItsFences) {
  TestJob job;
  for_each_transfer(job, [&](Octets remote, Octets local, int step) {
    std::vector<std::uint8_t> source(local.size());
    fill(source, {job.rank(), 0, step});
    job.put(remote.data(), source, job.next());
    job.fence(job.next());
    const TransferId get = job.start_get(local, remote.data(), job.next());
    job.fence_all();
    // The last bytes are the last to be read.
    const std::array<std::uint8_t, 1> later = {0};
    if (!remote.empty()) job.put(&remote.back(), later, job.next());
    if (step % 4 == 0) job.wait(get);
    if (step % 4 == 1) job.flush(job.next());
    if (step % 4 > 1) job.world().barrier();
    EXPECT_TRUE(holds(local, {job.rank(), 0, step}));
    EXPECT_TRUE(job.test(get));
  });
}

TEST(Calls, ASignalFollowsAPutInPlace) {
  TestJob job;
  auto signal = job.allocate<std::uint64_t>(1);
  for_each_transfer(job, [&](Octets remote, Octets local, int step) {
    fill(local, {job.rank(), job.next(), step});
    job.start_put_signal(remote.data(), local, signal.data(), step, job.next());
    job.wait_until(signal.data(), Compare::equal, step);
    EXPECT_TRUE(holds(remote, {job.previous(), job.rank(), step}));
  });
}

TEST(Calls, MoreTransfersThanTheQueueHoldsNeedNoWait) {
  TestJob job;
  constexpr std::size_t kCount = 3000;
  auto heap = job.allocate<std::uint64_t>(kCount + 1);
  fill(heap.subspan(0, kCount), {job.rank(), 0, 0});
  job.world().barrier();
  Sizes seen(kCount);
  std::vector<std::uint32_t> tickets(kCount);
  for (std::size_t i = 0; i < kCount; ++i) {
    job.start_get(std::span(seen).subspan(i, 1), &heap[i], job.next());
    job.start_atomic(Atomic::add, &heap[kCount], 4, 1, 0, job.next(), &tickets[i]);
  }
  job.world().barrier();
  EXPECT_TRUE(holds(seen, {job.next(), 0, 0}));
  std::ranges::sort(tickets);
  for (std::size_t i = 0; i < kCount; ++i) ASSERT_EQ(tickets[i], i);
}

TEST(Calls, FreeingABufferWaitsForItsTransfer) {
  TestJob job;
  auto heap = job.allocate<std::uint64_t>(100'000);
  auto source = job.allocate_private<std::uint64_t>(heap.size());
  fill(source, {job.rank(), 0, 0});
  job.start_put(heap.data(), source, job.next());
  source.reset();
  source = job.allocate_private<std::uint64_t>(heap.size());
  std::ranges::fill(source, 0);
  job.world().barrier();
  EXPECT_TRUE(holds(heap, {job.previous(), 0, 0}));
}

TEST(Calls, MisusedTransfersAreRefused) {
  TestJob job;
  auto heap = job.allocate<std::uint64_t>(100);
  auto small = job.allocate_private<std::uint64_t>(20);
  const std::span beyond(small.data(), heap.size());
  const auto refused = [](std::string_view words, const std::function<void()>& call) {
    EXPECT_TRUE(fails(Code::invalid_argument, words, call));
  };
  refused("`source`", [&] { job.start_put(heap.data(), beyond, 0); });
  refused("`destination`", [&] { job.start_get(beyond, heap.data(), 0); });
  refused("`target`", [&] { job.start_put(heap.data(), small, job.size()); });
  refused("`transfer`", [&] { job.wait(TransferId{1 << 30}); });
  refused("`old`", [&] { job.start_atomic(Atomic::add, heap.data(), 8, 1, 0, 0, nullptr); });
  std::ranges::fill(small, 1);
  refused("`signal`", [&] { job.start_put_signal(heap.data(), small, small.data(), 1, 0); });
  job.world().barrier();
  EXPECT_EQ(heap[0], 0);
}

TEST(Waiting, AGetFromANeighbourIsDoneAtOnceUnlessAPutIsInFront) {
  TestJob job;
  auto heap = job.allocate<std::uint64_t>(100'000);
  heap[0] = job.rank();
  job.world().barrier();
  const int neighbour = job.rank() ^ 1;
  std::array<std::uint64_t, 1> word{};
  EXPECT_EQ(job.start_get(word, heap.data(), neighbour), TransferId{});
  EXPECT_EQ(word[0], neighbour);

  auto sevens = job.allocate_private<std::uint64_t>(heap.size());
  std::ranges::fill(sevens, 7);
  job.start_put(heap.data(), sevens, neighbour);
  job.get(word, &heap[heap.size() - 1], neighbour);
  EXPECT_EQ(word[0], 7);
  job.world().barrier();
}

TEST(Endings, AGetDoesNotWriteItsDestinationAfterTheError) {
  Job job(bootstrap());
  constexpr std::size_t kBytes = 1 << 16;
  auto heap = job.allocate<std::byte>(kBytes);
  void* page = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  auto never = job.allocate<std::uint64_t>(1);
  if (job.rank() == 0) {
    job.start_get_bytes(page, heap.data(), kBytes, job.size() - 1);
    std::this_thread::sleep_for(milliseconds(2));  // The reply comes, and nobody collects it.
    job.abort("a test");
  }
  EXPECT_TRUE(fails(Code::rank_aborted, "a test",
                    [&] { job.wait_until(never.data(), Compare::equal, 1); }));
  mprotect(page, kBytes, PROT_NONE);
  heap.reset();  // A call that still runs after the error.
  munmap(page, kBytes);
}

TEST(Calls, FreeingWaitsForAStartedAtomic) {
  TestJob job;
  auto word = job.allocate<std::uint64_t>(1);
  for (int turn = 0; turn < 20; ++turn) {
    auto old = job.allocate_private<std::uint64_t>(1);
    job.start_atomic(Atomic::add, word.data(), sizeof word[0], 1, 0, job.next(), old.data());
    old.reset();
    auto next = job.allocate_private<std::uint64_t>(1);
    next[0] = 1000;
    job.flush_all();
    EXPECT_EQ(next[0], 1000);
  }
  job.world().barrier();
}

TEST(Calls, ATransferWithinARankMayOverlapItself) {
  TestJob job;
  const int self = job.rank();
  auto heap = job.allocate<std::uint8_t>(400'008);
  auto signal = job.allocate<std::uint64_t>(1);
  const std::array<std::function<void(Octets, Octets)>, 6> transfers = {
      [&](Octets to, Octets from) { job.put(to.data(), from, self); },
      [&](Octets to, Octets from) { job.get(to, from.data(), self); },
      [&](Octets to, Octets from) { job.start_put(to.data(), from, self); },
      [&](Octets to, Octets from) { job.start_get(to, from.data(), self); },
      [&](Octets to, Octets from) { job.put_signal(to.data(), from, signal.data(), 1, self); },
      [&](Octets to, Octets from) {
        std::vector<std::uint8_t> later(from.begin(), from.end());
        std::ranges::fill(from, 0);
        job.put(from.data(), later, self);
        job.fence(self);
        job.get(to, from.data(), self);
      },
  };
  for (int step = 0; const auto& transfer : transfers) {
    for (const std::size_t size : {9000, 400'000}) {
      for (const std::size_t from : {0, 8}) {
        fill(heap.subspan(from, size), {self, self, ++step});
        transfer(heap.subspan(8 - from, size), heap.subspan(from, size));
        job.flush(self);
        EXPECT_TRUE(holds(heap.subspan(8 - from, size), {self, self, step}));
      }
    }
  }
}

}  // namespace
}  // namespace landfall::test
