#pragma once

#include "base/queue.hpp"
#include "transport/udp/congestion.hpp"

namespace landfall {

/// A congestion window for the streams that share a link. A link keeps its order, so one answer
/// shows that all earlier bursts have left it, and a slow or late target holds up no other.
/// See journal/slow-nodes.md.
class Bottleneck {
 public:
  Bottleneck(std::uint64_t least, std::uint64_t first, std::uint64_t ample)
      : window(least, first, ample, kLongQueue) {}

  /// The window may be full of bursts that late targets will not answer. One that is open will.
  bool admits(bool is_open) { return window.admits(0) || (is_open && last_open_ <= passed_); }

  /// Bursts are numbered from 1. True if this one should be acknowledged at once.
  bool on_send(std::uint64_t burst, std::uint64_t bytes, bool is_open) {
    bursts_.push({burst, bytes});
    window.on_send(bytes);
    if (is_open) last_open_ = burst;
    unclocked_ += bytes;
    const bool is_filling = !window.admits(window.in_flight()) && unclocked_ >= window.size() / 4;
    if (!is_filling && window.in_flight() < window.size()) return false;
    unclocked_ = 0;
    return true;
  }

  void on_arrival(std::uint64_t burst) {
    passed_ = std::max(passed_, burst);
    while (!bursts_.empty() && bursts_.front().number <= passed_)
      window.on_done(bursts_.pop().bytes);
  }

  CongestionWindow window;

 private:
  /// In an all-to-all a slow node's answers queue behind its own incoming blocks, and sending less
  /// does not shorten that queue. This much still leaves heartbeats their time.
  static constexpr Duration kLongQueue = std::chrono::milliseconds(300);

  struct Burst {
    std::uint64_t number = 0;
    std::uint64_t bytes = 0;
  };

  Queue<Burst> bursts_;
  std::uint64_t passed_ = 0;
  std::uint64_t last_open_ = 0;
  std::uint64_t unclocked_ = 0;  ///< Sent since an acknowledgment was last asked for.
};

}  // namespace landfall
