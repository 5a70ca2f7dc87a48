#pragma once

#include <chrono>

namespace landfall {

using Duration = std::chrono::nanoseconds;
/// Protocol logic is handed the time and never reads a clock, so a simulator can supply its own.
using Time = std::chrono::steady_clock::time_point;

inline constexpr Time kNever = Time::max();

}  // namespace landfall
