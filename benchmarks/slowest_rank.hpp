#pragma once

#include <algorithm>
#include <chrono>
#include <functional>
#include <vector>

#include "landfall/landfall.hpp"

using Clock = std::chrono::steady_clock;

/// The slowest rank's time.
inline double milliseconds_of(const landfall::Team& world, const std::function<void()>& work) {
  world.barrier();
  const auto start = Clock::now();
  work();
  const std::chrono::duration<double, std::milli> elapsed = Clock::now() - start;
  return world.allreduce(elapsed.count(), landfall::Reduction::max);
}

inline double median(std::vector<double> times) {
  std::ranges::sort(times);
  return times[times.size() / 2];
}
