#include <gtest/gtest.h>
#include <link.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "base/device_memory.hpp"

namespace landfall {
namespace {

TEST(DeviceMemory, LooksLeaveNoForkedChildWithoutTheLoadersLock) {
  const std::jthread looker([](const std::stop_token& stop) {
    while (!stop.stop_requested()) EXPECT_FALSE(is_device_memory(&stop));
  });
  for (int i = 0; i < 200; ++i) {
    const pid_t child = fork();
    if (child == 0) {
      alarm(20);
      _exit(dl_iterate_phdr([](dl_phdr_info*, std::size_t, void*) { return 0; }, nullptr));
    }
    int status = -1;
    waitpid(child, &status, 0);
    ASSERT_EQ(status, 0);
  }
}

}  // namespace
}  // namespace landfall
