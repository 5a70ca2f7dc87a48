#include "engine/held_threads.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <functional>
#include <thread>

#include "base/clock.hpp"
#include "base/fd.hpp"

namespace landfall {
namespace {

struct Rings final : Waker {
  void wake_thread(int thread) override { ++counts[thread]; }
  void wake_rank(Bell& /*bell*/) override {}

  std::array<int, 3> counts{};
};

/// Three lanes that have not shown themselves for a long time, and a page that does not come.
class LateLanes : public testing::Test {
 protected:
  void SetUp() override {
    uffdio_api api{.api = UFFD_API, .features = 0, .ioctls = 0};
    uffdio_register area{{extent_of(page_).offset, page_.size()}, UFFDIO_REGISTER_MODE_MISSING, 0};
    if (ioctl(pager_.get(), UFFDIO_API, &api) != 0) GTEST_SKIP() << "userfaultfd needs root";
    ASSERT_EQ(ioctl(pager_.get(), UFFDIO_REGISTER, &area), 0);
  }
  void TearDown() override {
    pager_ = Fd();
    end_.store(1);
    end_.notify_all();
    threads_.clear();
    munmap(page_.data(), page_.size());
  }

  void start(int lane, const std::function<void()>& work) {
    threads_.emplace_back([=, this] { lanes_.enrol(lane), work(); });
  }
  void start_copy(int lane) {
    start(lane, [=, this] {
      const auto copying = status_->threads[lane].copying();
      char byte = 0;
      const iovec here{&byte, 1};
      const iovec there{page_.data(), 1};
      process_vm_readv(getpid(), &here, 1, &there, 1, 0);
    });
  }
  void start_other_waits() {
    for (const int lane : {1, 2}) start(lane, [this] { end_.wait(0); });
  }
  /// Looks until that lane is held, or for as many milliseconds.
  bool is_seen_held(int lane, int milliseconds) {
    for (; milliseconds > 0 && status_->threads[lane].held_at.load() == Time{}; --milliseconds)
      usleep(1000), lanes_.look(clock_now());
    return status_->threads[lane].held_at.load() != Time{};
  }

  Fd pager_{static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC))};
  std::span<std::byte> page_{
      static_cast<std::byte*>(mmap(nullptr, 1, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
      static_cast<std::size_t>(getpagesize())};
  std::unique_ptr<NodeStatus> status_ = std::make_unique<NodeStatus>();
  Rings rings_;
  HeldThreads lanes_{*status_, rings_, 3};
  std::atomic<int> end_ = 0;
  std::vector<std::jthread> threads_;
};

TEST_F(LateLanes, OneInACopyIsHeldAndSoIsOneThatWaitsForItsTurn) {
  start_copy(0);
  const auto waits_for_its_turn = status_->threads[1].copying();
  start_other_waits();
  EXPECT_TRUE(is_seen_held(0, 30'000));
  EXPECT_TRUE(is_seen_held(1, 30'000));
  EXPECT_FALSE(is_seen_held(2, 100));
}

TEST_F(LateLanes, OneInACopyIsHeldThoughLinuxTellsNothingOfIt) {
  const auto copying = status_->threads[0].copying();
  EXPECT_TRUE(is_seen_held(0, 1));
}

TEST_F(LateLanes, WithoutACopyNoneIsHeld) {
  start_other_waits();
  EXPECT_FALSE(is_seen_held(1, 100));
}

TEST(IdleLanes, AreVouchedForOnlyWhileTheyAreSeenAsleep) {
  const auto status = std::make_unique<NodeStatus>();
  Rings rings;
  HeldThreads lanes(*status, rings, 2);
  for (ThreadStatus& thread : status->threads) thread.is_idle = true, thread.asleep = 1;
  std::atomic<int> end = 0;
  const std::jthread sleeper([&] { lanes.enrol(0), end.wait(0); });
  while (status->threads[0].ran_at.load() == Time{}) usleep(1000), lanes.look(clock_now());
  EXPECT_LE(status->threads[0].ran_at.load(), clock_now() + HeldThreads::kLongestSleep);
  EXPECT_EQ(status->threads[1].ran_at.load(), Time{});
  EXPECT_NE(rings.counts[1], 0) << "it must show itself";
  end.store(1);
  end.notify_all();
}

/// Linux shows a thread that runs like one that waits for a core.
TEST(LateThreads, AreReadyUnlessTheySleep) {
  for (const bool sleeps : {false, true}) {
    const auto status = std::make_unique<NodeStatus>();
    const auto queues = std::make_unique<RankQueues>();
    queues->pid = getpid();
    Rings rings;
    HeldThreads threads(*status, rings, 1);
    threads.enrol(*queues, getpid());
    std::atomic<int> end = 0;
    const std::jthread late([&] {
      threads.enrol(0);
      queues->beating_thread = gettid();
      if (sleeps) end.wait(0);
      while (end.load() == 0) continue;
    });
    while (queues->beating_thread.load() == 0) usleep(1000);
    Time now = clock_now();
    const auto is_as_expected = [&] {
      threads.look(now += kBeatPeriod);
      return (status->threads[0].ready_at.load() != now) == sleeps &&
             (queues->ready_at.load() != now) == sleeps;
    };
    int tries = 0;
    while (!is_as_expected() && ++tries < 20'000) usleep(1000);
    EXPECT_LT(tries, 20'000);
    end.store(1);
    end.notify_all();
  }
}

}  // namespace
}  // namespace landfall
