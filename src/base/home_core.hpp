#pragma once

#include <cstdint>

#include "base/cpu_set.hpp"

namespace landfall {

/// The CPUs that a job may use on a machine. Those that share a core or a NUMA node stand together.
struct CpuOrder {
  int cores;  ///< Fewer than `count` where a core has several hardware threads.
  int count;
  std::array<std::uint16_t, kMostCpus> cpus;

  CpuSet as_set() const { return CpuSet(std::vector<int>(cpus.begin(), cpus.begin() + count)); }
};

/// A spinning thread's own core. Left alone, the scheduler stacks two busy threads beside cores
/// that only spin, since all look the same to it. But a bound one could not escape another program.
class HomeCore {
 public:
  HomeCore() = default;
  /// For number `index` of `count` threads. They get homes only if they fill most of the cores, as
  /// several small jobs would all choose the same ones.
  HomeCore(const CpuOrder& order, int index, int count)
      : cpu_(order.count != 0 && 2 * count > order.cores ? order.cpus[index * order.count / count]
                                                         : -1) {}

  /// -1 if it has none.
  int cpu() const { return cpu_; }

  /// Moves the calling thread there, if it may run there, and leaves its affinity as it was.
  void go() const {
    if (cpu_ < 0 || sched_getcpu() == cpu_) return;
    const CpuSet allowed = CpuSet::of_this_thread();
    if (!allowed.contains(cpu_)) return;
    CpuSet(std::vector{cpu_}).bind_this_thread();
    // The move may have waited long for that core, and somebody may have set another affinity.
    const CpuSet now = CpuSet::of_this_thread();
    if (now.count() == 1 && now.contains(cpu_)) allowed.bind_this_thread();
  }

 private:
  int cpu_ = -1;
};

}  // namespace landfall
