#pragma once

#include <algorithm>
#include <cstdint>

namespace landfall {

/// Bounds what one lane has in flight to all nodes together, since they share its link.
///
/// It reacts to the share of bytes lost in a round, not to each loss: a path that loses 1% at any
/// speed is not congested, and halving for it would waste the link.
class CongestionWindow {
 public:
  /// A channel gets no more than is still free, so a slow one cannot take all.
  bool admits(std::uint64_t channel_in_flight) {
    const bool admitted = in_flight_ + channel_in_flight < window_;
    limited_ |= !admitted;
    return admitted;
  }

  void on_send(std::uint64_t bytes) { in_flight_ += bytes; }
  void on_loss(std::uint64_t bytes) {
    lost_ += bytes;
    end_round_if_due();
  }
  void on_done(std::uint64_t bytes) {
    in_flight_ -= bytes;
    delivered_ += bytes;
    end_round_if_due();
  }

  std::uint64_t size() const { return window_; }

 private:
  static constexpr std::uint64_t kLeast = 128 << 10;
  static constexpr std::uint64_t kMost = 32 << 20;
  static constexpr std::uint64_t kShortestRound = 1 << 20;
  static constexpr std::uint64_t kToleratedPercent = 3;

  void end_round_if_due() {
    const std::uint64_t total = delivered_ + lost_;
    if (total < std::max(window_, kShortestRound)) return;
    if (100 * lost_ > kToleratedPercent * total) {
      window_ -= std::min(window_ / 2, 2 * window_ * lost_ / total);
    } else if (limited_) {
      window_ += window_ / 8;
    }
    window_ = std::clamp(window_, kLeast, kMost);
    delivered_ = lost_ = 0;
    limited_ = false;
  }

  std::uint64_t window_ = 2 << 20;
  std::uint64_t in_flight_ = 0;
  std::uint64_t delivered_ = 0;
  std::uint64_t lost_ = 0;
  bool limited_ = false;
};

}  // namespace landfall
