#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/time.hpp"

namespace landfall {

/// How often every rank and engine shows that it is alive, and looks at those that it watches.
inline constexpr Duration kBeatPeriod = std::chrono::milliseconds(100);
/// The same on a node that has gone unheard, so that it uses even a short time between two faults.
inline constexpr Duration kUrgentBeatPeriod = std::chrono::milliseconds(10);
/// An observer looks at least four times a second, so a longer gap is its own stall.
inline constexpr Duration kLongestGap = std::chrono::milliseconds(350);

/// How long something has not been heard, less the time that the observer itself was stalled.
class Silence {
 public:
  explicit Silence(Time now = {}) : looked_(now) {}

  void heard(Time now) { *this = Silence(now); }

  void shorten_to(Duration most) { length_ = std::min(length_, most); }

  Duration look(Time now) {
    length_ += std::min(now - looked_, kLongestGap);
    looked_ = now;
    return length_;
  }

 private:
  Time looked_;
  Duration length_{};
};

/// The time for which an observer has run, so that a job that is suspended as a whole resumes.
class Uptime {
 public:
  explicit Uptime(Time now) : now_(now) {}

  /// Time for which another process of the node is known to have run, `vouched`, is no stall. It
  /// is counted in whole beats, which come a little late.
  void advance(Time now, Duration vouched) {
    const Time stalled_at = now_ + std::max(kLongestGap, vouched + vouched / 8 + kBeatPeriod);
    if (stalled_at < now) stalls_.push_back({stalled_at, now});
    now_ = now;
  }

  Duration since(Time then) const {
    Duration length = now_ - then;
    for (const Stall& stall : stalls_)
      length -= stall.end - std::clamp(then, stall.begin, stall.end);
    return length;
  }

  void forget_before(Time then) {
    std::erase_if(stalls_, [&](const Stall& stall) { return stall.end <= then; });
  }

 private:
  struct Stall {
    Time begin;
    Time end;
  };

  Time now_;
  std::vector<Stall> stalls_;
};

/// When a process was last certain to be alive. It needs no common clock: with each beat it counts
/// the period before that, in units of kUrgentBeatPeriod.
class Pulse {
 public:
  explicit Pulse(Time now) : looked_(now), heard_(now) {}

  /// Returns for how long the process has run since the last look.
  Duration look(std::uint16_t count, Time now) {
    const Duration ran = static_cast<std::uint16_t>(count - count_) * kUrgentBeatPeriod;
    if (count != count_) heard_ = std::clamp(heard_ + ran, looked_, now);
    count_ = count;
    looked_ = now;
    return ran;
  }

  Time heard() const { return heard_; }

 private:
  Time looked_;
  Time heard_;
  std::uint16_t count_ = 0;
};

}  // namespace landfall
