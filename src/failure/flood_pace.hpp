#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace landfall {

/// How often an engine may flood. Once a port has overflowed anywhere, the verdict is *choked*:
/// floods are small, and each waits for as long as the last one stood in a queue. The port has
/// then drained, whatever its rate. journal/choked-verdict.md has the measurements.
class FloodPace {
 public:
  static constexpr Duration kUsualPeriod = std::chrono::milliseconds(30);

  explicit FloodPace(Duration longest_period) : longest_(std::max(longest_period, kUsualPeriod)) {}

  /// Some engine has seen a port overflow, and has flooded as seldom as `slowest`.
  void choke(Duration slowest) { slowest_ = std::clamp(slowest, slowest_, longest_); }
  /// A datagram from or to this engine has stood in queues for so long.
  void on_queueing(Duration time) {
    queueing_ = std::max(queueing_, time);
    has_arrival_ = true;
  }
  /// A port without a queue delays nothing, so the floods also back off while they bring
  /// no news.
  void on_stall(Duration time) {
    const Duration period = std::min(time / kPeriodsOfAStall, longest_ / 4);
    if (period <= shortest_) return;
    shortest_ = period;
    choke(period);
  }
  /// Only an arrival shortens the period, since silence may mean that the port is still full.
  void on_flood() {
    if (std::exchange(has_arrival_, false))
      drain_ = std::clamp(std::max(queueing_ * 9 / 8, drain_ * 3 / 4), shortest_, longest_);
    queueing_ = {};
    if (is_choked()) choke(drain_);
    shortest_ = std::max(shortest_ * 31 / 32, kUsualPeriod);
  }

  bool is_choked() const { return slowest_ != Duration{}; }
  bool sees_no_queue() const { return !is_choked() && drain_ == kUsualPeriod; }
  Duration period() const { return is_choked() ? drain_ : kUsualPeriod; }
  /// The longest period that any engine has had, or zero unless the verdict is choked.
  Duration slowest() const { return slowest_; }
  /// A wait for other engines, grown in proportion to that period.
  Duration stretched(Duration wait) const { return std::max(wait, wait / kUsualPeriod * slowest_); }

 private:
  static constexpr int kPeriodsOfAStall = 12;

  Duration longest_;
  Duration shortest_ = kUsualPeriod;
  Duration drain_ = kUsualPeriod;
  Duration slowest_{};
  bool has_arrival_ = false;
  Duration queueing_{};  ///< The longest since the last flood.
};

}  // namespace landfall
