#pragma once

#include "base/block_part.hpp"
#include "base/driver.hpp"
#include "base/time.hpp"

namespace landfall {

/// Says when what a plan has marked ready is worth its sends, so that a program may mark slabs of
/// any size. See journal/ready.md.
class SlabPace {
 public:
  SlabPace() = default;
  /// A step has so many `bytes` for so many `targets` on other nodes.
  SlabPace(std::uint64_t bytes, int targets, Driver driver)
      : bytes_(bytes), sends_(targets), is_of_lanes_(driver == Driver::lanes) {}

  void begin_step(Time now) {
    sent_ = {};
    sent_at_ = now;
  }
  /// True if sent() has risen to `ready`.
  bool advance(Fraction ready, Time now) {
    if (!(sent_ < ready) || (is_of_lanes_ && now - sent_at_ < kTimePerOrder)) return false;
    const bool fills_sends = ready.of(bytes_) - sent_.of(bytes_) >= sends_ * kLeastBytesPerSend;
    if (!fills_sends && now - sent_at_ < sends_ * kTimePerSend) return false;
    sent_ = ready;
    sent_at_ = now;
    return true;
  }
  Fraction sent() const { return sent_; }

 private:
  /// Half of it gains a tenth more with blocks of 64 KiB on a slow link, and loses as much on a
  /// free.
  static constexpr std::uint64_t kLeastBytesPerSend = 32 << 10;
  /// A send costs its two ends about 15 us whatever its size, which is a twentieth of this.
  static constexpr Duration kTimePerSend = std::chrono::microseconds(300);
  /// A part takes a lane 0.1 to 0.2 ms from the core on which the rank computes.
  static constexpr Duration kTimePerOrder = std::chrono::milliseconds(1);

  std::uint64_t bytes_ = 0;
  int sends_ = 0;
  bool is_of_lanes_ = false;
  Fraction sent_;
  Time sent_at_;
};

}  // namespace landfall
