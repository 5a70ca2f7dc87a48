#include "status/processor.hpp"

#include <gtest/gtest.h>

#include <filesystem>
#include <thread>

#include "base/cpu_set.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

TEST(Processor, ShowsThatAThreadWaitsForItsCore) {
  if (!std::filesystem::exists("/proc/self/schedstat")) GTEST_SKIP() << "Linux keeps no such times";
  std::jthread([] {
    ASSERT_EQ(CpuSet({sched_getcpu()}).bind_this_thread(), 0);
    const std::jthread rival([](const std::stop_token& stop) {
      while (!stop.stop_requested()) continue;
    });
    const ThreadId self{getpid(), gettid()};
    CoreTimes times = core_times_of(self);
    ASSERT_EQ(times.of, self);
    const Duration until = times.all_threads + 200ms;
    while (times.all_threads - times.running < until) times = core_times_of(self);
    EXPECT_GT(core_times_of(self).starved, 50ms);
    EXPECT_EQ(state_of(self), 'R');
  }).join();
}

TEST(Processor, ShowsNothingOfAProcessThatItCannotSee) {
  EXPECT_EQ(core_times_of({}).running, 0ns);
  EXPECT_EQ(state_of({}), '?');
}

}  // namespace
}  // namespace landfall
