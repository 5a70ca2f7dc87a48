#pragma once

#include <algorithm>
#include <atomic>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace landfall {

/// Whether a node's waiting ranks and lanes yield to each other on their home cores, and do not
/// sleep. They do while ranks that share cores move blocks themselves. Each train would otherwise
/// wake its target, and Linux stacks those that it wakes on a few cores. See journal/pencils.md.
/// All zeroes is off.
class alignas(kCacheLine) Turns {
 public:
  /// A rank has moved blocks, on a core that `crowding` ranks share.
  void extend(Time now, int crowding) {
    const Time until = now + std::min(crowding * kLongestTurn, kLongestRound);
    if (until > until_.load(std::memory_order_relaxed) + kLongestTurn)
      until_.store(until, std::memory_order_relaxed);
  }
  /// Lanes that move blocks need the cores for themselves.
  void end(Time now) {
    if (are_taken(now)) until_.store({}, std::memory_order_relaxed);
  }
  bool are_taken(Time now) const { return now < until_.load(std::memory_order_relaxed); }

 private:
  /// What a rank needs for 2 MiB each way, with room to spare.
  static constexpr Duration kLongestTurn = std::chrono::milliseconds(10);
  static constexpr Duration kLongestRound = std::chrono::milliseconds(400);

  std::atomic<Time> until_;
};

}  // namespace landfall
