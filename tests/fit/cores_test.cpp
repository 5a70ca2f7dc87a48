#include "engine/cores.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <numeric>
#include <set>

#include "base/scope_exit.hpp"

namespace landfall::test {
namespace {

/// 1,024 cores, numbered as Linux does: the second thread of core N is CPU 1,024 + N.
CpuOrder cores_of_large_machine(const CpuSet& wanted) {
  setenv("HWLOC_SYNTHETIC", "package:4 core:256 pu:2(indexes=core)", 1);
  const ScopeExit restores([] { unsetenv("HWLOC_SYNTHETIC"); });
  return find_cores(wanted);
}

CpuSet cpus_below(int end) {
  std::vector<int> cpus(end);
  std::iota(cpus.begin(), cpus.end(), 0);
  return CpuSet(cpus);
}

TEST(Cores, LanesStayNearTheirCardIfEachHasACoreThere) {
  const CpuOrder all = cores_of_large_machine(CpuSet({0, 1, 1024, 1025, 300, 301, 1324, 1325}));
  const CpuSet near({300, 301, 302, 1324, 1325, 1326});
  EXPECT_EQ(nearest(all, near, 2).as_set().list(), (std::vector{300, 301, 1324, 1325}));
  EXPECT_EQ(nearest(all, near, 3).count, 8);
  EXPECT_EQ(nearest(all, CpuSet(), 1).count, 8);
}

TEST(Cores, EachRankGetsOneOfItsOwnOnAMachineOfOver1024Cpus) {
  const CpuOrder order = cores_of_large_machine(cpus_below(kMostCpus));
  EXPECT_EQ(order.count, 2048);
  EXPECT_EQ(order.cores, 1024);
  for (const int ranks : {600, 1024, 2048}) {
    std::set<int> cpus;
    std::set<int> cores;
    for (int rank = 0; rank < ranks; ++rank) {
      const int cpu = HomeCore(order, rank, ranks).cpu();
      cpus.insert(cpu);
      cores.insert(cpu % 1024);
    }
    EXPECT_EQ(cpus.size(), ranks);
    EXPECT_EQ(cores.size(), std::min(ranks, 1024));
  }
  EXPECT_EQ(HomeCore(order, 0, 512).cpu(), -1);
}

TEST(Cores, AreOnlyThoseThatAreWantedAndExist) {
  const CpuOrder order = cores_of_large_machine(CpuSet({5, 6, 1029, 5000}));
  EXPECT_EQ(order.cores, 2);
  EXPECT_EQ(std::vector(order.cpus.begin(), order.cpus.begin() + order.count),
            (std::vector<std::uint16_t>{5, 1029, 6}));
}

TEST(Cores, AreInNumericalOrderIfTheTopologyFileHasAnUnknownFormat) {
  const std::string path = testing::TempDir() + "topology" + std::to_string(getpid()) + ".xml";
  std::ofstream(path) << "<?xml version=\"1.0\"?>\n<topology version=\"99.0\">\n</topology>\n";
  setenv("HWLOC_XMLFILE", path.c_str(), 1);
  const ScopeExit restores([&] {
    unsetenv("HWLOC_XMLFILE");
    unlink(path.c_str());
  });
  const CpuOrder order = find_cores(CpuSet({6, 5}));
  EXPECT_EQ(std::vector(order.cpus.begin(), order.cpus.begin() + order.count),
            (std::vector<std::uint16_t>{5, 6}));
}

}  // namespace
}  // namespace landfall::test
