#pragma once

#include <filesystem>
#include <mutex>

#include "base/silence.hpp"
#include "shm/node.hpp"

namespace landfall {

/// Tells the lanes that wait for a rank's ordinary memory from those that are paused. A copy sleeps
/// for as long as a page takes to come, or the rank keeps its address space locked, as mmap does
/// with MAP_POPULATE. Such a lane is only slow, like a rank that takes the page fault itself.
/// It also vouches for idle lanes, which is far cheaper than waking them, and tells the lanes and
/// ranks that wait for a core, since those cannot say so until they have one.
class HeldThreads {
 public:
  /// A thread without work too must show so often that it is not stuck.
  static constexpr Duration kLongestSleep = 3 * kBeatPeriod;

  HeldThreads(NodeStatus& status, Waker& waker, int lanes)
      : status_(status), waker_(waker), folders_(lanes) {}

  /// Each lane calls it from its own thread.
  void enrol(int lane);
  /// Call before the first look().
  void enrol(RankQueues& queues, pid_t pid) { ranks_.push_back({&queues, pid}); }
  /// Sets `held_at` and `ready_at` of those that wait now, and renews `ran_at` of idle lanes.
  void look(Time now);

 private:
  struct Rank {
    RankQueues* queues;
    pid_t pid;
    std::uint64_t beat = 0;
    Time beat_at{};  ///< When that was first seen.
  };

  void look_at_idle(int lane, Time now);
  void find_ready(Time now);
  static bool is_ready(const Rank& rank);

  NodeStatus& status_;
  Waker& waker_;
  std::mutex mutex_;
  std::vector<std::filesystem::path> folders_;  ///< Of their threads, in /proc.
  std::vector<Rank> ranks_;
  Time next_search_;
};

}  // namespace landfall
