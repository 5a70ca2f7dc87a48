#pragma once

#include <algorithm>

#include "transport/udp/tuning.hpp"

namespace landfall {

/// Finds out whether a socket's credit or window is held by something other than a queue on its
/// link, such as a paused peer, or traffic that never has to wait. One more train then does no
/// harm.
///
/// Time alone cannot tell, since the link may be slow. But a link keeps its order: once a datagram
/// that left clearly after the last turn has been answered, that turn's train is not in its queue.
class Stall {
 public:
  /// A peer has had its turn.
  void restart(Time now) {
    since_ = now;
    probe_at_ = now + kTurnPatience;
  }
  /// `echo` is when the newest datagram that any peer has answered was sent.
  bool is_proven(Time echo) const { return echo >= since_ + kTurnPatience; }

  /// When to ask for such an answer, in case no other traffic brings one.
  Time probe_at() const { return probe_at_; }
  /// Says which of the `waiting` peers to ask. They take turns, since some may be paused.
  std::size_t take_probe(Time now, std::size_t waiting) {
    probe_at_ = now + std::clamp((now - since_) / 2, kTurnPatience, kLongestProbeGap);
    return probes_++ % waiting;
  }

 private:
  static constexpr Duration kLongestProbeGap = std::chrono::seconds(1);

  Time since_;
  Time probe_at_;
  std::size_t probes_ = 0;
};

}  // namespace landfall
