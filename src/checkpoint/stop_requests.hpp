#pragma once

#include <chrono>
#include <optional>

namespace landfall {

/// Whether this process should save its state and leave. While any exists, SIGTERM, SIGHUP and
/// SIGUSR1 only ask for that, and then run the program's own handler. They may end the reader of
/// its log, so from then on a closed pipe does not end it either.
class StopRequests {
 public:
  using Seconds = std::chrono::duration<double>;

  StopRequests();
  StopRequests(const StopRequests&) = delete;
  StopRequests& operator=(const StopRequests&) = delete;
  ~StopRequests();

  /// After a signal, also one for the launcher in an earlier attempt, or if the next call might
  /// leave less than `reserve` of Slurm's allocation.
  bool is_due(Seconds reserve);

 private:
  std::optional<std::chrono::system_clock::time_point> end_;
  std::optional<std::chrono::steady_clock::time_point> asked_at_;
  Seconds longest_gap_{};
};

}  // namespace landfall
