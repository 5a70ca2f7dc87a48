#pragma once

#include <sched.h>

#include <algorithm>
#include <cstdint>
#include <utility>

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
  void on_work(Time now, Time rung_at = {}) {
    if (yielded_ && now - std::max(rung_at, yielded_at_) <= kLate) {
      ++prompt_finds_;
    } else if (yielded_) {
      // A datagram rings no bell, so it may have only just come. That counts if it is the rule.
      const bool is_usual = std::exchange(prompt_finds_, 0) < kFewFinds;
      if (is_usual || rung_at > yielded_at_) on_late(now, is_usual ? kMemory : kShortestRest);
    }
    expect_work(now);
  }

  /// For threads that share cores. Beside a long wait a wake-up costs little, while their yields
  /// keep the scheduler from moving work off a busy core.
  void on_wait_ended(Time began, Time now) {
    if (now - began > kLongWait) resting_until_ = std::max(resting_until_, now + kShortestRest);
  }

  bool is_resting(Time now) const { return now < resting_until_; }

  /// Yields and returns true, or returns false if it is time to sleep. A thread that
  /// `takes_turns` with others always yields, and expects its work to be late.
  bool spin(Time now, bool takes_turns = false) {
    yielded_ = now < until_ && !takes_turns;
    yielded_at_ = now;
    if (yielded_ || takes_turns) sched_yield();
    return yielded_ || takes_turns;
  }

 private:
  static constexpr Duration kLongestSpin = std::chrono::milliseconds(3);
  static constexpr Duration kLate = std::chrono::microseconds(1500);
  /// Yields gained a fifth on steps of 8 ms, and nothing on those of 26. See journal/pencils.md.
  static constexpr Duration kLongWait = std::chrono::milliseconds(10);
  static constexpr Duration kShortestRest = std::chrono::milliseconds(100);
  static constexpr Duration kLongestRest = std::chrono::seconds(5);
  /// On a crowded machine one exchange may take a tenth of a second.
  static constexpr Duration kMemory = std::chrono::milliseconds(500);
  static constexpr std::uint64_t kFewFinds = 8;

  /// Once may be an accident. If it goes on, each rest is longer than the last.
  void on_late(Time now, Duration memory) {
    const bool again = now < resting_until_ + memory;
    rest_ = again ? std::clamp(4 * rest_, kShortestRest, kLongestRest) : Duration{};
    resting_until_ = now + rest_;
  }

  Time until_;
  Time resting_until_;
  Duration rest_{};
  Time yielded_at_;
  std::uint64_t prompt_finds_ = 0;  ///< Since the last late one.
  bool yielded_ = false;
};

}  // namespace landfall
