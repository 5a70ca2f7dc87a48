#pragma once

#include <chrono>
#include <vector>

#include "arrivals.hpp"
#include "model.hpp"
#include "options.hpp"

namespace brinewave {

using Clock = std::chrono::steady_clock;

/// What a run found. Times are in milliseconds, by step, and each is the slowest rank's.
struct Outcome {
  double seconds = 0;
  std::vector<double> step_times;
  std::vector<double> wait_times;  ///< The part of a step spent waiting for the transpose.
  std::optional<LateRank> late;
  std::uint64_t bytes_checked = 0;
  double drift = 0;
  double highest = 0;
  std::uint64_t field_hash = 0;
};

/// Prints what a run does. Only rank 0 prints.
class Report {
 public:
  Report(const landfall::Job& job, Options options);

  /// `step` steps were restored.
  void resume(int step);
  void note_on_disk(std::optional<std::uint64_t> step) { on_disk_ = step; }
  /// Prints a line after each tenth of the steps, and at least every few seconds.
  void progress(int step, double drift);
  void result(Outcome outcome) const;

 private:
  Options options_;
  int nodes_;
  bool prints_;
  std::optional<std::uint64_t> on_disk_;
  int last_step_ = 0;
  Clock::time_point last_line_ = Clock::now();
};

}  // namespace brinewave
