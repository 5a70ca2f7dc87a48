#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace landfall {

/// How often every rank and engine shows that it is alive, and looks at those that it watches.
inline constexpr Duration kBeatPeriod = std::chrono::milliseconds(100);

/// How long something has not been heard, less the time that the observer itself was stalled.
class Silence {
 public:
  explicit Silence(Time now = {}) : looked_(now) {}

  void heard(Time now) { *this = Silence(now); }

  /// Call at least four times a second: a longer gap counts as the observer's own stall.
  Duration look(Time now) {
    length_ += std::min(now - looked_, kLongestGap);
    looked_ = now;
    return length_;
  }

 private:
  static constexpr Duration kLongestGap = std::chrono::milliseconds(350);

  Time looked_;
  Duration length_{};
};

/// The silence of a counter that a live process keeps advancing.
class Pulse {
 public:
  explicit Pulse(Time now) : silence_(now) {}

  Duration look(std::uint64_t beat, Time now) {
    if (beat != last_beat_) silence_.heard(now);
    last_beat_ = beat;
    return silence_.look(now);
  }

 private:
  Silence silence_;
  std::uint64_t last_beat_ = 0;
};

}  // namespace landfall
