#pragma once

#include <algorithm>
#include <atomic>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace landfall {

/// How much may be on its way to a node: what it has been seen to take in within kDrainTime. All
/// its sockets share this one account, since they share one link. All zeroes is a fresh one.
class alignas(kCacheLine) Inflow {
 public:
  /// Before anything is known of the link. 10 Mbit/s drain it in time.
  static constexpr std::uint64_t kFirstLimit = 128 << 10;
  /// With what senders may overdraw, a queue stays under a quarter of a second.
  static constexpr Duration kDrainTime = std::chrono::milliseconds(150);

  /// A socket has begun to take data.
  void join() { sockets_.fetch_add(1, std::memory_order_relaxed); }
  std::uint64_t share() const {
    return limit() / std::max(sockets_.load(std::memory_order_relaxed), 1U);
  }
  /// Less is not worth a call of add().
  std::uint64_t least_report() const { return sample_bytes() / 8; }

  /// `is_queued` if a sender says that these bytes have waited too long. Sockets may race, and then
  /// misjudge one sample.
  void add(std::uint64_t bytes, bool is_queued, Time now) {
    const std::uint64_t total = bytes_.fetch_add(bytes) + bytes;
    const Duration length = std::max(now - began_.load(), Duration(1));
    if (total < sample_bytes() && !(is_queued && length >= kDrainTime)) return;
    bytes_.store(0);
    began_.store(now);
    const std::uint64_t drained = total * kDrainTime.count() / length.count();
    const std::uint64_t old = limit();  // Once, or a race could cross the bounds.
    // Without a queue, a slow sample only shows that nobody had more to send.
    const std::uint64_t least = is_queued ? std::max(old / 4, kLeastLimit) : old;
    limit_.store(std::clamp(drained, least, std::min(2 * old, kMostLimit)));
  }

 private:
  static constexpr std::uint64_t kLeastLimit = 64 << 10;
  static constexpr std::uint64_t kMostLimit = 256 << 20;

  std::uint64_t limit() const {
    const std::uint64_t limit = limit_.load(std::memory_order_relaxed);
    return limit == 0 ? kFirstLimit : limit;
  }
  /// Longer than the burst that a shaped link lets through, as far as the limit allows.
  std::uint64_t sample_bytes() const { return std::min<std::uint64_t>(2 * limit(), 1 << 20); }

  std::atomic<std::uint64_t> limit_;
  std::atomic<std::uint32_t> sockets_;
  alignas(kCacheLine) std::atomic<std::uint64_t> bytes_;
  std::atomic<Time> began_;
};

}  // namespace landfall
