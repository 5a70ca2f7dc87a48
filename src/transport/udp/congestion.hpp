#pragma once

#include <algorithm>
#include <utility>

#include "transport/udp/tuning.hpp"

namespace landfall {

/// Bounds what is in flight: on one connection, or on all of a socket's, which share its link.
///
/// It shrinks when a queue has stood for a whole round, or when a large share is lost. A single
/// loss means nothing: a path that loses 1% at any speed is not congested.
class CongestionWindow {
 public:
  /// It grows beyond `ample` only while round trips are mostly distance, and not waiting. While the
  /// link is the limit, `share` takes the place of `ample` if it is less.
  CongestionWindow(std::uint64_t first, std::uint64_t ample, Duration tolerated_queueing,
                   std::uint64_t share = kMost)
      : window_(first),
        ample_(ample),
        share_(std::min(share, ample)),
        tolerated_queueing_(tolerated_queueing) {}

  /// A connection that shares the window gets no more than is still free, so a slow one cannot
  /// take all.
  bool admits(std::uint64_t connection_in_flight) {
    const bool admitted = in_flight_ + connection_in_flight < window_;
    limited_ |= !admitted;
    return admitted;
  }
  /// Whether the sender will need acknowledgments to get `backlog` more bytes out.
  bool is_short_for(std::uint64_t backlog) {
    const bool is_short = 2 * in_flight_ + backlog > window_;
    limited_ |= is_short;
    return is_short;
  }

  /// By how much what counts as in flight has changed.
  void count(std::int64_t bytes) { in_flight_ += bytes; }
  /// How long a datagram has just waited on its way out.
  void on_queueing(Duration delay, bool is_distance) {
    least_queueing_ = std::min(least_queueing_, delay);
    distance_votes_ += is_distance ? 1 : -1;
    queue_votes_ += delay > kStandingQueue ? 1 : -1;
    // A step that fits into one round finds the queue empty at first, however long it then gets.
    flooded_ = delay > kFlood ? flooded_ + 1 : 0;
    if (flooded_ != kFloodSamples) return;
    resize(window_ / (kFlood / tolerated_queueing_));
    starting_ = false;
  }
  void on_loss(std::uint64_t bytes) {
    lost_ += bytes;
    judge_losses(bytes);
  }
  void on_delivery(std::uint64_t bytes) {
    judge_losses(bytes);
    round_ += bytes;
    if (round_ >= window_) end_round();
  }

  std::uint64_t size() const { return window_; }
  std::uint64_t in_flight() const { return in_flight_; }
  bool is_lossy() const { return lossy_; }
  /// Whether the last round queued or was lost on its way, so that more CPU would not help.
  bool is_link_bound() const { return queued_ || lossy_; }

 private:
  static constexpr std::uint64_t kLeast = 8 << 10;
  static constexpr std::uint64_t kMost = 32 << 20;
  static constexpr std::uint64_t kShortestSample = 1 << 20;
  static constexpr std::uint64_t kToleratedPercent = 3;
  static constexpr Duration kFlood = std::chrono::seconds(1);
  static constexpr std::uint64_t kFloodSamples = 4;

  std::uint64_t ample() const { return is_link_bound() ? share_ : ample_; }

  void end_round() {
    queued_ = std::exchange(queue_votes_, 0) > 0;
    if (least_queueing_ > tolerated_queueing_ && least_queueing_ != Duration::max()) {
      resize(window_ - window_ / 4);
      starting_ = false;
    } else if (window_ > ample() && distance_votes_ < 0) {
      resize(std::max(ample(), window_ - window_ / (window_ <= ample_ ? 2 : 8)));
    } else if (limited_ && !lossy_) {
      const std::uint64_t most = distance_votes_ > 0 ? kMost : std::max(window_, ample());
      resize(std::min(most, window_ + (starting_ && window_ < ample() ? window_ : window_ / 8)));
    }
    round_ = 0;
    least_queueing_ = Duration::max();
    distance_votes_ = 0;
    limited_ = false;
  }

  void judge_losses(std::uint64_t bytes) {
    sample_ += bytes;
    if (sample_ < std::max(window_, kShortestSample)) return;
    lossy_ = 100 * lost_ > kToleratedPercent * sample_;
    // Below its ample size, a window that shrank further would only make random loss costly.
    const std::uint64_t cut = std::min(window_ / 2, 2 * window_ * lost_ / sample_);
    if (lossy_) resize(std::max(window_ - cut, std::min(window_, share_ / 16)));
    starting_ &= !lossy_;
    sample_ = lost_ = 0;
  }

  void resize(std::uint64_t size) { window_ = std::clamp(size, kLeast, kMost); }

  std::uint64_t window_;
  std::uint64_t ample_;
  std::uint64_t share_;
  Duration tolerated_queueing_;
  std::uint64_t in_flight_ = 0;

  std::uint64_t round_ = 0;
  Duration least_queueing_ = Duration::max();
  int distance_votes_ = 0;
  int queue_votes_ = 0;
  bool queued_ = false;
  std::uint64_t flooded_ = 0;  ///< Datagrams in a row that waited for over kFlood.
  bool limited_ = false;
  bool starting_ = true;

  std::uint64_t sample_ = 0;
  std::uint64_t lost_ = 0;
  bool lossy_ = false;
};

}  // namespace landfall
