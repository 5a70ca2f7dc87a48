#pragma once

#include <sched.h>

namespace landfall {

/// A spinning thread's own core. Left alone, the scheduler stacks two busy threads beside cores
/// that only spin, since all look the same to it. But a bound one could not escape another program.
class HomeCore {
 public:
  HomeCore() = default;
  /// For number `index` of `count` threads. They get homes only if they fill most of `cores`, as
  /// several small jobs would all choose the same ones.
  HomeCore(const cpu_set_t& cores, int index, int count) {
    const int total = CPU_COUNT(&cores);
    if (2 * count <= total) return;
    for (int before = index * total / count; before >= 0;) {
      ++core_;
      if (CPU_ISSET(core_, &cores)) --before;
    }
  }

  /// Moves the calling thread there, if it may run there, and leaves its affinity as it was.
  void go() const {
    if (core_ < 0 || sched_getcpu() == core_) return;
    cpu_set_t allowed{};
    if (sched_getaffinity(0, sizeof allowed, &allowed) != 0 || !CPU_ISSET(core_, &allowed)) return;
    cpu_set_t home{};
    CPU_SET(core_, &home);
    sched_setaffinity(0, sizeof home, &home);
    sched_setaffinity(0, sizeof allowed, &allowed);
  }

 private:
  int core_ = -1;
};

}  // namespace landfall
