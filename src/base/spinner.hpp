#pragma once

#include <sched.h>

#include <algorithm>

#include "base/time.hpp"

namespace landfall {

/// Decides whether a thread with nothing to do yields its core and looks again, or sleeps.
///
/// Waking a sleeper costs tens of microseconds, and far more on an idle virtual core. But a thread
/// that yields to a busy one loses a whole time slice, where a sleeper would preempt it. So
/// spinning rests for a while when work keeps being found late.
class Spinner {
 public:
  /// Work is likely to turn up soon.
  void expect_work(Time now) {
    yielded_ = false;
    until_ = now < resting_until_ ? now : now + kLongestSpin;
  }

  /// `rung_at` is when this thread was last told of new work.
  void on_work(Time now, Time rung_at) {
    if (yielded_ && rung_at > yielded_at_ && now - rung_at > kLate) on_late(now);
    expect_work(now);
  }

  bool is_resting(Time now) const { return now < resting_until_; }

  /// Yields and returns true, or returns false if it is time to sleep.
  bool spin(Time now) {
    yielded_ = now < until_;
    yielded_at_ = now;
    if (yielded_) sched_yield();
    return yielded_;
  }

 private:
  static constexpr Duration kLongestSpin = std::chrono::milliseconds(3);
  static constexpr Duration kLate = std::chrono::microseconds(1500);
  static constexpr Duration kShortestRest = std::chrono::milliseconds(100);
  static constexpr Duration kLongestRest = std::chrono::seconds(5);

  /// Once may be an accident. If it goes on, each rest is longer than the last.
  void on_late(Time now) {
    const bool again = now < resting_until_ + kShortestRest;
    rest_ = again ? std::clamp(4 * rest_, kShortestRest, kLongestRest) : Duration{};
    resting_until_ = now + rest_;
  }

  Time until_;
  Time resting_until_;
  Duration rest_{};
  Time yielded_at_;
  bool yielded_ = false;
};

}  // namespace landfall
