#pragma once

#include <chrono>

namespace landfall::mpi {

/// When a rank that has waited since `began` looks again. Times count from the job's start. Gaps
/// double, and in the end all ranks look at once: in turns they would leave the job no quiet time.
constexpr std::chrono::nanoseconds next_look(std::chrono::nanoseconds began,
                                             std::chrono::nanoseconds now,
                                             std::chrono::nanoseconds longest_gap) {
  const auto waited = now - began;
  return 2 * waited < longest_gap ? now + waited : (now / longest_gap + 1) * longest_gap;
}

}  // namespace landfall::mpi
