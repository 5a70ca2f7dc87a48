#pragma once

#include <utility>
#include <vector>

#include "shm/node_status.hpp"

namespace landfall {

/// Shows the engine that one socket's datagrams come through a long queue, which holds heartbeats
/// back too. A datagram that comes late, but in order, has been in one. A stray copy has not.
/// On a fabric it may only have waited in its sender's own rings and buffers, which heartbeats
/// skip.
class QueueMeter {
 public:
  /// The job's wall clock, in 16 bits that wrap.
  using WallStamp = std::uint16_t;

  QueueMeter(const NodeStatus& status, Counts& counts, bool is_on_fabric = false)
      : status_(status), counts_(counts), is_on_fabric_(is_on_fabric) {}

  /// What a datagram that leaves at `time` must carry.
  static WallStamp wall_stamp(const NodeStatus& status, Time time) {
    const Time wall = time + status.wall_offset.load(std::memory_order_relaxed);
    return static_cast<WallStamp>(wall.time_since_epoch() / kUnit);
  }

  /// Call before on_arrival(), for a datagram that has `waited` in the socket until `now`.
  void on_read(Duration waited, Time now) {
    if (waited >= Counts::kLate) woke_at_ = now;
  }

  /// Call for each datagram whose `stamp` is its sender's clock in microseconds. `sender` is a node
  /// or a rank, and `number` orders its datagrams of one stamp. Returns its delay, or zero for a
  /// stray. The time for which its sender `held` it is a delay, but no queueing.
  Duration on_arrival(std::size_t sender, std::uint32_t stamp, std::uint64_t number, WallStamp sent,
                      Time arrived, Duration held = {}) {
    if (sender >= newest_.size()) newest_.resize(sender + 1);
    Newest& newest = newest_[sender];
    if (arrived - newest.arrived > kLongestComparable) newest = {};
    const auto count = static_cast<std::uint16_t>(number);
    const bool is_old = stamp == newest.stamp ? static_cast<std::int16_t>(count - newest.count) <= 0
                                              : static_cast<std::int32_t>(stamp - newest.stamp) < 0;
    if (newest.is_known && is_old) {
      if (newest.stamp - stamp > kMostReordering) strays_ = std::min(strays_ + 1, kMostStrays);
      return {};
    }
    const Duration queueing = newest.time_queue(stamp, arrived - held);
    const bool follows = newest.follow(count);
    newest.stamp = stamp;
    newest.count = count;
    newest.is_known = true;
    const auto delay = static_cast<std::int16_t>(wall_stamp(status_, arrived) - sent) * kUnit;
    newest.is_in_hole = (!follows || newest.is_in_hole) && arrived - delay < woke_at_ &&
                        (delay >= Counts::kLate || arrived > woke_at_);
    // Where a cut or a full socket has dropped their successors, some strays seem to be in order.
    if (std::exchange(strays_, std::max(strays_ - 1, 0)) != 0) return {};
    if (delay < Counts::kLate) return delay;
    if (newest.is_in_hole) return {};
    if (is_on_fabric_ && status_.is_heard_promptly[sender].load(std::memory_order_relaxed)) {
      counts_.backlogged.add();
      return delay;
    }
    counts_.late_ms.add(delay.count());
    if (queueing > Counts::kLate / 2) counts_.queued.add();
    counts_.late.add();
    return delay;
  }

  /// Whether its newest datagram was sent while the socket lay unread, and does not follow the one
  /// before. If the socket was full, all strays of that time seem to be in order. A queue would
  /// have gone on without a gap.
  bool is_in_hole(std::size_t sender) const { return newest_[sender].is_in_hole; }
  /// How much longer than the fastest from `sender` its newest datagram has taken.
  Duration queueing(std::size_t sender) const { return newest_[sender].queueing; }

 private:
  static constexpr std::chrono::milliseconds kUnit{10};
  /// After so long a sender's stamp may have gone half way round, and seem older than its last.
  static constexpr Duration kLongestComparable = std::chrono::minutes(30);

  /// In microseconds. No queue lets a datagram fall further behind.
  static constexpr std::uint32_t kMostReordering = 100'000;
  static constexpr int kMostStrays = 4;

  /// Two clocks drift apart by less than one part in this.
  static constexpr int kDrift = 5000;

  struct Newest {
    /// How much longer than the sender's fastest datagram the one that follows has taken.
    Duration time_queue(std::uint32_t next_stamp, Time next_arrived) {
      const Duration sent_after = std::chrono::microseconds(next_stamp - stamp);
      const Duration arrived_after = next_arrived - std::exchange(arrived, next_arrived);
      if (is_known) queueing += arrived_after - sent_after - sent_after / kDrift;
      return queueing = std::max(queueing, Duration{});
    }

    /// Whether `next` continues one of the sender's two series: its pieces or its probes.
    bool follow(std::uint16_t next) {
      const auto before = static_cast<std::uint16_t>(next - 1);
      return before == count || before == std::exchange(other_count, count);
    }

    Time arrived;
    Duration queueing{};
    std::uint32_t stamp = 0;
    std::uint16_t count = 0;
    std::uint16_t other_count = 0;
    bool is_known = false;
    bool is_in_hole = false;
  };

  const NodeStatus& status_;
  Counts& counts_;
  bool is_on_fabric_;
  std::vector<Newest> newest_;  ///< By sender.
  Time woke_at_;
  int strays_ = 0;  ///< Each discredits the next datagram that comes in order.
};

}  // namespace landfall
