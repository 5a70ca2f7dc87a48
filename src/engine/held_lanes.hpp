#pragma once

#include <filesystem>
#include <mutex>

#include "shm/node_status.hpp"

namespace landfall {

/// Tells the lanes that wait for a rank's ordinary memory from those that are paused. A copy sleeps
/// for as long as a page takes to come, or the rank keeps its address space locked, as mmap does
/// with MAP_POPULATE. Such a lane is only slow, like a rank that takes the page fault itself.
class HeldLanes {
 public:
  HeldLanes(NodeStatus& status, int lanes) : status_(status), folders_(lanes) {}

  /// Each lane calls it from its own thread.
  void enrol(int lane);
  /// Sets `held_at` of each lane that is held now.
  void look(Time now);

 private:
  NodeStatus& status_;
  std::mutex mutex_;
  std::vector<std::filesystem::path> folders_;  ///< Of their threads, in /proc.
};

}  // namespace landfall
