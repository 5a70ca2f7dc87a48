#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace landfall {

/// Tells from a program's calls whether it drives its unfinished steps itself. The progress thread
/// would then only take the program's core, once for each train. See journal/ready.md.
class CallPace {
 public:
  /// A call ends. One that has made no pass does not put the thread off.
  void on_leave(Time now, bool is_unfinished) {
    left_at_ = is_unfinished ? std::min(left_at_, now) : kNever;
    idle_since_ = is_unfinished ? kNever : now;
  }

  /// A call is about to make a pass. One that `waits` shows that the program meant the step to go
  /// on without it.
  void on_return(Time now, bool waits) {
    const Duration absence = now - std::min(now, std::exchange(idle_since_, kNever));
    exact_timers_ = std::min(exact_timers_ + absence / kAbsencePerTimer, kMostExactTimers);
    const Time left_at = std::exchange(left_at_, kNever);
    if (left_at == kNever) return;
    last_gap_ = now - left_at;
    const bool is_prompt = last_gap_ < (waits ? kPromptWait : kPromptCall);
    prompt_returns_ = is_prompt ? std::min(prompt_returns_ + 1, kPromptReturnsInARow) : 0;
  }

  bool keeps_calling() const { return prompt_returns_ == kPromptReturnsInARow; }
  /// Until when the progress thread may count on the next call.
  Time trusted_until() const {
    return keeps_calling() && left_at_ != kNever ? left_at_ + kSafetyNet : Time{};
  }

  /// How long that thread lets datagrams gather after it has had work. Each wake-up takes the core
  /// of a program that stays away for so long that it will hardly notice.
  Duration nap(Time now) const {
    const Duration gap = std::max(last_gap_, now - std::min(now, left_at_));
    return gap < kPromptCall ? Duration{} : std::min(gap / kNapsPerGap, kLongestNap);
  }

  /// Behind the safety net, a lost vote waits for 5 ms while its sender computes. So each such time
  /// outside the library pays for one exact timer, which costs a hundredth of it.
  bool affords_exact_timer() const { return exact_timers_ != 0; }
  void on_exact_timer() { --exact_timers_; }

  /// A timer beyond the kernel's next tick is set and cancelled without touching the hardware,
  /// which in a virtual machine saves 25 us a call. See journal/small-steps.md.
  static constexpr Duration kSafetyNet = std::chrono::milliseconds(5);

 private:
  /// A program that waits this soon gains less from the thread than its timer costs.
  static constexpr Duration kPromptWait = std::chrono::microseconds(400);
  static constexpr Duration kPromptCall = std::chrono::microseconds(2500);
  static constexpr int kPromptReturnsInARow = 8;
  static constexpr int kNapsPerGap = 4;
  static constexpr Duration kLongestNap = std::chrono::milliseconds(1);
  static constexpr Duration kAbsencePerTimer = std::chrono::microseconds(2500);
  static constexpr std::int64_t kMostExactTimers = 32;

  Time left_at_ = kNever;     ///< When a call last left a step unfinished.
  Time idle_since_ = kNever;  ///< When one last left none.
  Duration last_gap_{};
  int prompt_returns_ = 0;
  std::int64_t exact_timers_ = 0;
};

}  // namespace landfall
