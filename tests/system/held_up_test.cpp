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

/// The page stands for one of a file on a disk that has stalled.
TEST(HeldUp, ByAPageFaultUnderTheRanksLock) {
  static void* const kPage = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  TestJob job;
  auto heap = job.allocate<char>(100);
  std::signal(SIGSEGV, [](int) { dawdle(), mprotect(kPage, 1, PROT_READ); });
  exchange_with_rank_1(job, [&] { job.put_bytes(heap.data(), kPage, heap.size(), 0); });
  std::signal(SIGSEGV, SIG_DFL);
}

}  // namespace
}  // namespace landfall::test
