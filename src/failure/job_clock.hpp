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
    Time counting_since{};  ///< On the wall clock: some node has counted all the time since.
  };

  JobClock(NodeStatus& status, Time local)
      : wall_offset_(status.wall_offset),
        local_(local),
        stopped_at_(local),
        counting_since_(local) {
    wall_offset_.store(Time{} - local);
  }

  /// Of the time since the last call, `counted` goes on the clock.
  void advance(Time local, Duration counted) {
    if (counted < local - local_) {
      if (counted != Duration{} || counting_since_ != local_) stopped_at_ = local_ + counted;
      counting_since_ = local;
    }
    local_ = local;
    now_ += counted;
  }
  /// A late reading is moved on by the time counted since it was taken. Otherwise a clock that is
  /// behind would date the evidence that comes with it as new.
  void merge(const Reading& other) {
    if (other.wall > reading().wall) wall_offset_.store(other.wall - local_);
    const Time taken = other.wall - wall_offset_.load();
    const Time since = other.counting_since - wall_offset_.load();
    // The other node counted this while this one did not, even if its clock is still behind.
    const Duration missed = std::min(taken, counting_since_) - std::max(since, stopped_at_);
    now_ += std::max(missed, Duration{});
    if (taken >= counting_since_) {
      counting_since_ = std::min(counting_since_, since);
    } else if (missed > Duration{}) {
      stopped_at_ = taken;
    }
    const Time moved_on = other.job + (local_ - std::max(taken, counting_since_));
    if (moved_on <= now_) return;
    now_ = moved_on;
    stopped_at_ = taken;
  }

  Time now() const { return now_; }
  Reading reading() const {
    const Duration offset = wall_offset_.load();
    return {now_, local_ + offset, counting_since_ + offset};
  }
  /// The node's own clock at the last advance().
  Time local() const { return local_; }
  /// Too early if the clock has stood still since, and never too late.
  Time date_of(Time local) const { return now_ - (local_ - local); }

 private:
  std::atomic<Duration>& wall_offset_;
  Time local_;
  // On the node's own clock. Any time from the first to the second is missing from `now_`.
  Time stopped_at_;
  Time counting_since_;
  Time now_;
};

}  // namespace landfall
