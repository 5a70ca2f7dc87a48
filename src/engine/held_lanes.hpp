#pragma once

#include <filesystem>
#include <mutex>

#include "base/silence.hpp"
#include "shm/node.hpp"

namespace landfall {

/// Tells the lanes that wait for a rank's ordinary memory from those that are paused. A copy sleeps
/// for as long as a page takes to come, or the rank keeps its address space locked, as mmap does
/// with MAP_POPULATE. Such a lane is only slow, like a rank that takes the page fault itself.
/// It also vouches for idle lanes, which is far cheaper than waking them.
class HeldLanes {
 public:
  /// A thread without work too must show so often that it is not stuck.
  static constexpr Duration kLongestSleep = 3 * kBeatPeriod;

  HeldLanes(NodeStatus& status, Waker& waker, int lanes)
      : status_(status), waker_(waker), folders_(lanes) {}

  /// Each lane calls it from its own thread.
  void enrol(int lane);
  /// Sets `held_at` of each lane that is held now, and renews `ran_at` of idle ones.
  void look(Time now);

 private:
  void look_at_idle(int lane, Time now);

  NodeStatus& status_;
  Waker& waker_;
  std::mutex mutex_;
  std::vector<std::filesystem::path> folders_;  ///< Of their threads, in /proc.
};

}  // namespace landfall
