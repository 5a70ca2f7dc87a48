#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "shm/job_map.hpp"

namespace landfall {

/// What the path to each node has been found not to carry. All of a node's sockets share it, and
/// all zeroes is no limit. A limit expires, since the path may have been mended.
class PathLimits {
 public:
  struct Limit {
    int mtu;
    bool takes_trains;
  };

  Limit get(int node, int job_mtu, Time now) const {
    const Entry entry = entries_[node].load(std::memory_order_relaxed);
    if (entry.mtu == 0 || ticks_of(now) >= entry.until) return {job_mtu, true};
    return {entry.mtu, entry.takes_trains};
  }
  /// The newest limit, even if it has expired.
  Limit last(int node, int job_mtu) const { return get(node, job_mtu, Time{}); }

  /// A guess holds for 250 ms, and four times as long each time that it is needed again at once.
  /// It skips the times that are less than `least`.
  void guess(int node, Limit limit, Time now, Duration least = {}) {
    const Entry last = entries_[node].load(std::memory_order_relaxed);
    const std::uint32_t tick = ticks_of(now);
    const bool recurs = tick < last.until + ticks_for(last.strikes) + ticks_for(1);
    int strikes = last.mtu != 0 && recurs ? last.strikes : -1;
    if (tick >= last.until) ++strikes;
    strikes = std::clamp(strikes, 0, kMostStrikes);
    while (strikes < kMostStrikes && ticks_for(strikes) * kTick < least) ++strikes;
    set(node, limit, strikes, now);
  }
  /// The kernel has named the MTU of the route.
  void learn(int node, int mtu, Time now) { set(node, {mtu, true}, kMostStrikes - 1, now); }

 private:
  static constexpr Duration kTick = std::chrono::milliseconds(125);
  static constexpr int kMostStrikes = 5;

  struct alignas(8) Entry {
    std::uint32_t until;
    std::uint16_t mtu;
    bool takes_trains;
    std::uint8_t strikes;
  };

  static std::uint32_t ticks_of(Time time) {
    return static_cast<std::uint32_t>(time.time_since_epoch() / kTick);
  }
  static std::uint32_t ticks_for(int strikes) { return 2U << 2 * strikes; }

  void set(int node, Limit limit, int strikes, Time now) {
    entries_[node].store(
        {ticks_of(now) + 1 + ticks_for(strikes), static_cast<std::uint16_t>(limit.mtu),
         limit.takes_trains, static_cast<std::uint8_t>(strikes)},
        std::memory_order_relaxed);
  }

  std::array<std::atomic<Entry>, kMaxNodes> entries_;
};

}  // namespace landfall
