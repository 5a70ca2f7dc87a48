#pragma once

#include <algorithm>
#include <ctime>

#include "base/time.hpp"

namespace landfall {

/// Unlike the steady clock, it goes on while the whole machine is suspended.
inline Duration time_since_boot() {
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

/// A machine that wakes from a suspension must see that pause, or it would act on old votes.
inline Time clock_now() { return Time(time_since_boot()); }

inline timespec to_timespec(Duration duration) {
  constexpr long kBillion = 1'000'000'000;
  const auto nanoseconds = std::max(duration, Duration::zero()).count();
  return {nanoseconds / kBillion, nanoseconds % kBillion};
}

}  // namespace landfall
