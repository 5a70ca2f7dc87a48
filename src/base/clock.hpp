#pragma once

#include <algorithm>
#include <ctime>

#include "base/time.hpp"

namespace landfall {

inline Time clock_now() { return std::chrono::steady_clock::now(); }

/// Unlike clock_now(), it goes on while the whole machine is suspended.
inline Duration time_since_boot() {
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

inline timespec to_timespec(Duration duration) {
  constexpr long kBillion = 1'000'000'000;
  const auto nanoseconds = std::max(duration, Duration::zero()).count();
  return {nanoseconds / kBillion, nanoseconds % kBillion};
}

}  // namespace landfall
