#pragma once

#include <algorithm>
#include <ctime>

#include "base/time.hpp"

namespace landfall {

inline Time clock_now() { return std::chrono::steady_clock::now(); }

inline timespec to_timespec(Duration duration) {
  constexpr long kBillion = 1'000'000'000;
  const auto nanoseconds = std::max(duration, Duration::zero()).count();
  return {nanoseconds / kBillion, nanoseconds % kBillion};
}

}  // namespace landfall
