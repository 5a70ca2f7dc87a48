#pragma once

#include "base/time.hpp"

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

}  // namespace landfall
