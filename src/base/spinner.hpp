#pragma once

#include <sched.h>

#include "base/time.hpp"

namespace landfall {

/// Decides whether a thread with nothing to do yields its core and looks again, or sleeps.
///
/// Waking a sleeper costs tens of microseconds, and far more on an idle virtual core. But a thread
/// that yields to a busy one loses a whole time slice, where a sleeper would preempt it. So
/// spinning rests for a while when work keeps turning up during long yields.
class Spinner {
 public:
  /// Work is likely to turn up soon.
  void expect_work(Time now) {
    yielded_ = false;
    until_ = now < resting_until_ ? now : now + kLongestSpin;
  }

  void on_work(Time now) {
    if (yielded_) {
      const bool was_late = now - yielded_at_ > kLongYield;
      late_share_ += ((was_late ? 1 : 0) - late_share_) / 16;
      if (was_late && late_share_ > kToleratedLateShare) resting_until_ = now + kRest;
    }
    expect_work(now);
  }

  /// Yields and returns true, or returns false if it is time to sleep.
  bool spin(Time now) {
    yielded_ = now < until_;
    yielded_at_ = now;
    if (yielded_) sched_yield();
    return yielded_;
  }

 private:
  static constexpr Duration kLongestSpin = std::chrono::milliseconds(3);
  static constexpr Duration kLongYield = std::chrono::milliseconds(1);
  static constexpr Duration kRest = std::chrono::milliseconds(200);
  static constexpr double kToleratedLateShare = 0.25;

  Time until_;
  Time resting_until_;
  Time yielded_at_;
  bool yielded_ = false;
  double late_share_ = 0;
};

}  // namespace landfall
