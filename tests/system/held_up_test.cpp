// A thread that is held up within a call, for longer than a dead link may last, is only slow.

#include <sys/mman.h>

#include <csignal>

#include "harness.hpp"

namespace landfall::test {
namespace {

void dawdle() { sleep(7); }

/// Rank 0 gets to the exchange last, when rank 1 is held up, so nobody reads what it sends there.
void exchange_with_rank_1(TestJob& job, const std::function<void()>& hold_up) {
  if (job.rank() == 0) std::this_thread::sleep_for(milliseconds(500));
  if (job.rank() == 1) hold_up();
  expect_working(job.world());
}

TEST(HeldUp, InAHook) {
  TestJob job;
  std::atomic<bool> has_slept = false;
  exchange_with_rank_1(job, [&] {
    job.while_waiting([&] {
      if (!has_slept.exchange(true)) dawdle();
    });
  });
  job.while_waiting({});
  EXPECT_EQ(has_slept.load(), job.rank() == 1);
}

TEST(HeldUp, InASignalHandler) {
  TestJob job;
  std::jthread signaller;
  std::signal(SIGUSR1, [](int) { dawdle(); });
  exchange_with_rank_1(job, [&] {
    signaller = std::jthread([caller = pthread_self()] {
      std::this_thread::sleep_for(milliseconds(100));
      pthread_kill(caller, SIGUSR1);
    });
  });
}

/// The two colours of a chessboard, whose hulls and combs do not tell them apart.
TEST(HeldUp, ByAComparisonOfPlansOnlyUntilAFault) {
  Job job(bootstrap());
  const Team self = job.world().subset(std::vector{job.rank()});
  constexpr std::uint64_t kSide = 14'000;
  const std::uint64_t side = job.rank() == 0 ? kSide : 2;
  std::vector<char> grid(side * side);
  const std::vector<char> from(grid.size() / 2);
  const std::array counts = {from.size()};
  const std::array<std::uint64_t, 3> extents = {side / 2, 2, side / 2};
  const auto plan_colour = [&](std::int64_t first) {
    const auto row = static_cast<std::int64_t>(side);
    const std::array<std::int64_t, 3> strides = {2 * row, row + 1 - 2 * first, 2};
    return self.plan_alltoallv(from, {counts}, std::span(grid).subspan(first),
                               {counts, {}, extents, strides});
  };
  std::array plans = {plan_colour(0), plan_colour(1)};
  plans[0].release();
  job.world().barrier();
  const auto fault = std::chrono::steady_clock::now() + milliseconds(300);
  const std::jthread other([&] {
    if (job.rank() == 0) std::ignore = fails(Code::rank_aborted, "", [&] { plans[1].release(); });
  });
  std::this_thread::sleep_until(fault);
  if (job.rank() == 1) job.abort("enough");
  EXPECT_TRUE(fails(Code::rank_aborted, "enough", [&] { job.world().barrier(); }));
  EXPECT_LT(std::chrono::steady_clock::now() - fault, std::chrono::seconds(5));
}

/// The page stands for one of a file on a disk that has stalled.
TEST(HeldUp, ByAPageFaultUnderTheRanksLock) {
  static void* const kPage = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  TestJob job;
  auto heap = job.allocate<char>(100);
  std::signal(SIGSEGV, [](int) { dawdle(), mprotect(kPage, 1, PROT_READ); });
  exchange_with_rank_1(job, [&] { job.put_bytes(heap.data(), kPage, heap.size(), 0); });
  std::signal(SIGSEGV, SIG_DFL);
}

/// Rank 0 leads rank 1, and is held up once its vote has left. So only rank 2 gets to leave.
TEST(HeldUp, AsALeaderWhileAMemberLeaves) {
  static void* const kPage = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  TestJob job;
  auto heap = job.allocate<char>(100);
  const Team team = copy_of_world(job);
  std::signal(SIGSEGV, [](int) { sleep(15), mprotect(kPage, 1, PROT_READ); });
  std::jthread putter([&] {
    std::this_thread::sleep_for(milliseconds(500));
    if (job.rank() == 0) job.put_bytes(heap.data(), kPage, heap.size(), 2);
  });
  if (job.rank() == 2) sleep(1);
  EXPECT_NO_THROW(team.barrier());
  putter.join();
  std::signal(SIGSEGV, SIG_DFL);
  job.leave();
}

TEST(HeldUp, OnlyPutsOffTheErrorForALeaver) {
  static void* const kPage = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  Job job(bootstrap());
  auto heap = job.allocate<char>(100);
  const Team team = copy_of_world(job);
  std::signal(SIGSEGV, [](int) { dawdle(), mprotect(kPage, 1, PROT_READ); });
  if (job.rank() == 0) job.put_bytes(heap.data(), kPage, heap.size(), 2);
  std::signal(SIGSEGV, SIG_DFL);
  EXPECT_TRUE(fails(Code::rank_aborted, "waits for rank 2, which is leaving",
                    [&] { job.rank() == 2 ? job.leave() : team.barrier(); }));
}

TEST(HeldUp, InTheBackgroundByAPageFault) {
  static void* const kPage = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  static std::atomic<bool> has_faulted = false;
  TestJob job;
  char root = 7;
  const std::span data(job.rank() == 0 ? &root : static_cast<char*>(kPage), 1);
  std::signal(SIGSEGV, [](int) {
    has_faulted = true;
    dawdle(), mprotect(kPage, 1, PROT_READ | PROT_WRITE);
  });
  Plan plan = job.world().plan(make_exchange(Pattern::broadcast, data, data, 0));
  if (job.rank() == 1) plan.start();
  job.world().barrier();
  if (job.rank() == 0) std::this_thread::sleep_for(milliseconds(500)), plan.start();
  while (job.rank() == 1 && !has_faulted) std::this_thread::sleep_for(milliseconds(1));
  EXPECT_NO_THROW(plan.wait());
  EXPECT_EQ(data[0], 7);
  std::signal(SIGSEGV, SIG_DFL);
}

}  // namespace
}  // namespace landfall::test
