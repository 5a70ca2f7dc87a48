#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "base/waiting.hpp"

namespace landfall {

/// Calls `wait` with short times until it returns true, or they add up to `timeout`. A suspension
/// of the whole job, in which nobody could join, uses up only one of them.
bool wait_while_awake(Duration timeout, const auto& wait) {
  constexpr Duration kSlice = std::chrono::milliseconds(250);
  for (; timeout > kSlice; timeout -= kSlice) {
    if (wait(kSlice)) return true;
  }
  return wait(timeout);
}

/// Likewise, and takes the time that it has waited from `patience`.
bool spend_while_awake(Duration& patience, const auto& wait) {
  return wait_while_awake(patience, [&](Duration slice) {
    const Time since = clock_now();
    const bool is_over = wait(slice);
    patience -= std::min(clock_now() - since, slice);
    return is_over;
  });
}

inline bool wait_readable_while_awake(const Fd& fd, Duration& patience) {
  return spend_while_awake(patience,
                           [&](Duration slice) { return wait_readable(fd, clock_now() + slice); });
}

}  // namespace landfall
