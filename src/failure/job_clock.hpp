#pragma once

#include <algorithm>

#include "shm/node_status.hpp"

namespace landfall {

/// The clock on which all evidence of life is dated: the furthest that any node has counted while
/// its ranks ran. It stands still while the job is suspended, and no copy, delay or loop in the
/// network makes a date newer.
///
/// Its wall clock is the same without the stops. That dates datagrams, to measure queues.
class JobClock {
 public:
  struct Reading {
    Time job;
    Time wall;
  };

  JobClock(NodeStatus& status, Time local) : wall_offset_(status.wall_offset), local_(local) {
    wall_offset_.store(Time{} - local);
  }

  /// Of the time since the last call, `counted` goes on the clock.
  void advance(Time local, Duration counted) {
    local_ = local;
    now_ += counted;
  }
  void merge(const Reading& other) {
    now_ = std::max(now_, other.job);
    if (other.wall > reading().wall) wall_offset_.store(other.wall - local_);
  }

  Time now() const { return now_; }
  Reading reading() const { return {now_, local_ + wall_offset_.load()}; }
  /// The node's own clock at the last advance().
  Time local() const { return local_; }
  /// Too early if the clock has stood still since, and never too late.
  Time date_of(Time local) const { return now_ - (local_ - local); }

 private:
  std::atomic<Duration>& wall_offset_;
  Time local_;
  Time now_;
};

}  // namespace landfall
