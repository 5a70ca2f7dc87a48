#pragma once

#include <sched.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

namespace landfall {

/// The most that Linux can be built for.
inline constexpr int kMostCpus = 8192;

/// A set of CPUs that can lie in shared memory. A cpu_set_t holds only 1,024.
class CpuSet {
 public:
  CpuSet() = default;
  explicit CpuSet(const std::vector<int>& cpus) {
    for (const int cpu : cpus) CPU_SET_S(cpu, sizeof masks_, masks_.data());
  }

  /// Where the calling thread may run.
  static CpuSet of_this_thread() { return of_thread(0); }
  static CpuSet of_thread(pid_t thread) {
    CpuSet set;
    sched_getaffinity(thread, sizeof set.masks_, set.masks_.data());
    return set;
  }
  /// Returns -1 if it may run on none of them.
  int bind_this_thread() const { return sched_setaffinity(0, sizeof masks_, masks_.data()); }

  bool contains(int cpu) const { return CPU_ISSET_S(cpu, sizeof masks_, masks_.data()); }
  int count() const { return CPU_COUNT_S(sizeof masks_, masks_.data()); }
  std::vector<int> list() const {
    std::vector<int> cpus;
    for (int cpu = 0; cpu < kMostCpus; ++cpu) {
      if (contains(cpu)) cpus.push_back(cpu);
    }
    return cpus;
  }
  CpuSet& operator|=(const CpuSet& other) {
    CPU_OR_S(sizeof masks_, masks_.data(), masks_.data(), other.masks_.data());
    return *this;
  }

 private:
  std::array<cpu_set_t, kMostCpus / CPU_SETSIZE> masks_{};
};

}  // namespace landfall
