#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"

namespace landfall {

/// Bounds what is in flight: on one channel, or on all of a lane's, since they share its link.
///
/// It starts small, or a first burst on a slow link would hold up the heartbeats behind it.
/// It shrinks when a queue has stood for a whole round, or when a large share is lost. A single
/// loss means nothing: a path that loses 1% at any speed is not congested.
class CongestionWindow {
 public:
  static constexpr std::uint64_t kLeast = 128 << 10;

  CongestionWindow() = default;
  /// A window above `ample` is worth no queue at all, as it could overflow a switch.
  CongestionWindow(std::uint64_t least, std::uint64_t first, std::uint64_t ample,
                   Duration tolerated_queueing)
      : least_(least), window_(first), ample_(ample), tolerated_queueing_(tolerated_queueing) {}

  /// A channel that shares the window gets no more than is still free, so a slow one cannot take
  /// all.
  bool admits(std::uint64_t channel_in_flight) {
    const bool admitted = in_flight_ + channel_in_flight < window_;
    limited_ |= !admitted;
    return admitted;
  }

  void on_send(std::uint64_t bytes) { in_flight_ += bytes; }
  /// How much longer than its channel's best a round trip has just taken.
  void on_queueing(Duration delay) { least_queueing_ = std::min(least_queueing_, delay); }
  void on_loss(std::uint64_t bytes) {
    lost_ += bytes;
    judge_losses(bytes);
  }
  void on_done(std::uint64_t bytes) {
    in_flight_ -= bytes;
    judge_losses(bytes);
    round_ += bytes;
    if (round_ >= window_) end_round();
  }

  std::uint64_t size() const { return window_; }
  std::uint64_t least() const { return least_; }
  std::uint64_t in_flight() const { return in_flight_; }

 private:
  static constexpr std::uint64_t kDoublesUpTo = 2 << 20;
  static constexpr std::uint64_t kMost = 32 << 20;
  static constexpr std::uint64_t kShortestSample = 1 << 20;
  static constexpr std::uint64_t kToleratedPercent = 3;
  /// More than the time slices of a crowded machine add, and less than a switch holds.
  static constexpr Duration kShortQueue = std::chrono::milliseconds(10);
  static constexpr Duration kNoQueueing = std::chrono::milliseconds(1);

  void end_round() {
    const Duration tolerated = window_ > ample_ ? kNoQueueing : tolerated_queueing_;
    if (least_queueing_ > tolerated && least_queueing_ != Duration::max()) {
      resize(window_ - window_ / 4);
      starting_ = false;
    } else if (limited_ && !lossy_) {
      const bool doubles = starting_ && window_ < std::min(ample_, kDoublesUpTo);
      resize(doubles ? std::min(2 * window_, ample_) : window_ + window_ / 8);
    }
    round_ = 0;
    least_queueing_ = Duration::max();
    limited_ = false;
  }

  void judge_losses(std::uint64_t bytes) {
    sample_ += bytes;
    if (sample_ < std::max(window_, kShortestSample)) return;
    lossy_ = 100 * lost_ > kToleratedPercent * sample_;
    if (lossy_) resize(window_ - std::min(window_ / 2, 2 * window_ * lost_ / sample_));
    sample_ = lost_ = 0;
  }

  void resize(std::uint64_t size) { window_ = std::clamp(size, least_, kMost); }

  std::uint64_t least_ = kLeast;
  std::uint64_t window_ = kLeast;
  std::uint64_t ample_ = kMost;
  Duration tolerated_queueing_ = kShortQueue;
  std::uint64_t in_flight_ = 0;

  std::uint64_t round_ = 0;
  Duration least_queueing_ = Duration::max();
  bool limited_ = false;
  bool starting_ = true;

  std::uint64_t sample_ = 0;
  std::uint64_t lost_ = 0;
  bool lossy_ = false;
};

}  // namespace landfall
