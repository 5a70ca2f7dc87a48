#include "base/home_core.hpp"

#include <gtest/gtest.h>

#include <functional>
#include <thread>
#include <utility>

namespace {

thread_local std::function<void()> after_next_binding;

}  // namespace

int real_setaffinity(pid_t, std::size_t, const cpu_set_t*) __asm__("__real_sched_setaffinity");
int wrap_setaffinity(pid_t thread, std::size_t size,
                     const cpu_set_t* set) __asm__("__wrap_sched_setaffinity");

int wrap_setaffinity(pid_t thread, std::size_t size, const cpu_set_t* set) {
  const int result = real_setaffinity(thread, size, set);
  if (after_next_binding) std::exchange(after_next_binding, {})();
  return result;
}

namespace landfall {
namespace {

class HomeCoreMove : public testing::Test {
 protected:
  void SetUp() override {
    if (cpus_.size() < 2) GTEST_SKIP() << "It needs two CPUs.";
  }

  /// The affinity of a thread that has moved home, while `meanwhile` ran.
  std::vector<int> affinity_after(const std::function<void()>& meanwhile) const {
    const HomeCore home({1, 1, {static_cast<std::uint16_t>(cpus_[0])}}, 0, 1);
    std::vector<int> affinity;
    std::thread([&] {
      // Linux may have moved it home already.
      do {
        CpuSet(std::vector{cpus_[1]}).bind_this_thread();
        CpuSet(cpus_).bind_this_thread();
        after_next_binding = meanwhile;
        home.go();
      } while (std::exchange(after_next_binding, {}));
      affinity = CpuSet::of_this_thread().list();
    }).join();
    return affinity;
  }

  std::vector<int> cpus_ = CpuSet::of_this_thread().list();
};

TEST_F(HomeCoreMove, LeavesTheAffinityAsItWas) {
  EXPECT_EQ(affinity_after([] {}), cpus_);
}

TEST_F(HomeCoreMove, KeepsAnAffinityThatIsSetOnTheWay) {
  const std::vector wanted{cpus_[1]};
  EXPECT_EQ(affinity_after([&] { CpuSet(wanted).bind_this_thread(); }), wanted);
}

}  // namespace
}  // namespace landfall
