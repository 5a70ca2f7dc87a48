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

struct French : std::numpunct<char> {
  char do_thousands_sep() const override { return ' '; }
  std::string do_grouping() const override { return "\3"; }
};

TEST(KernelFiles, AreReadAlikeInEveryLocale) {
  std::string root = testing::TempDir() + "landfall-XXXXXX";
  ASSERT_NE(mkdtemp(root.data()), nullptr);
  const ScopeExit removes([&] { std::filesystem::remove_all(root); });
  for (const char* folder : {"/proc/self", "/sys/fs/cgroup"})
    std::filesystem::create_directories(root + folder);
  std::ofstream(root + "/proc/self/cgroup") << "0::/\n";
  std::ofstream(root + "/sys/fs/cgroup/cpu.max") << "400000 100000\n";
  std::ofstream(root + "/proc/meminfo") << "MemTotal:   131072 kB\n";

  const std::locale before = std::locale::global(std::locale(std::locale(), new French));
  const ScopeExit restores([&] { std::locale::global(before); });
  EXPECT_EQ(cpu_quota(root).cpus, 4);
  EXPECT_EQ(read_number(root + "/proc/meminfo", "MemTotal:"), 131072);
}

}  // namespace
}  // namespace landfall::test
