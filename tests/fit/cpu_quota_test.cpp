#include <gtest/gtest.h>

#include <fstream>

#include "base/scope_exit.hpp"
#include "settings/control_groups.hpp"

namespace landfall::test {
namespace {

TEST(CpuQuota, IsTheTightestOfAllEnclosingGroupsOfBothVersions) {
  std::string root = testing::TempDir() + "landfall-XXXXXX";
  ASSERT_NE(mkdtemp(root.data()), nullptr);
  const ScopeExit removes([&] { std::filesystem::remove_all(root); });
  const auto write = [&](const std::filesystem::path& file, const char* text) {
    std::filesystem::create_directories((root / file).parent_path());
    std::ofstream(root / file) << text;
  };
  write("proc/self/cgroup", "3:cpu,cpuacct:/a:b\n0::/job/step\n");
  write("sys/fs/cgroup/job/step/cpu.max", "max 100000\n");
  write("sys/fs/cgroup/cpu/a:b/cpu.cfs_quota_us", "-1\n");
  write("sys/fs/cgroup/cpu/a:b/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(cpu_quota(root).group, 0);
  write("sys/fs/cgroup/job/cpu.max", "400000 100000\n");
  EXPECT_EQ(cpu_quota(root).cpus, 4);
  write("sys/fs/cgroup/cpu/a:b/cpu.cfs_quota_us", "150000\n");
  EXPECT_EQ(cpu_quota(root).cpus, 1.5);
}

}  // namespace
}  // namespace landfall::test
