#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"

namespace landfall {

/// When something was last paused, anywhere in the job, on the job's clock. Heartbeats spread its
/// age in one byte, for two silence limits.
class LastPause {
 public:
  static constexpr std::uint8_t kLongAgo = UINT8_MAX;

  explicit LastPause(Duration silence) : unit_(silence / 128) {}

  Time date() const { return date_; }
  void note(Time date) { date_ = std::max(date_, date); }
  void merge(std::uint8_t age, Time sent) {
    if (age != kLongAgo) note(sent - age * unit_);
  }
  /// Rounds up, so that passing a date on never makes it newer.
  std::uint8_t age(Time now) const {
    return static_cast<std::uint8_t>(
        std::clamp<std::int64_t>((now - date_) / unit_ + 1, 0, kLongAgo));
  }

 private:
  Duration unit_;
  Time date_;
};

}  // namespace landfall
