#pragma once

#include <future>
#include <optional>

#include "base/time.hpp"
#include "landfall/job.hpp"

namespace landfall::mpi {

/// Applies MPI's default error handler to a failure of the job that no carried call is there to
/// raise. Without it, a rank that waits in one of MPI's own calls would wait for ever. Under
/// any other handler, it ends only a rank that does wait there.
class FaultWatch {
 public:
  explicit FaultWatch(const Job& job);
  FaultWatch(const FaultWatch&) = delete;
  FaultWatch& operator=(const FaultWatch&) = delete;
  ~FaultWatch() { stop(); }

  void stop();

 private:
  void watch();
  void end_process_unless_handled(const char* cause, bool is_a_rank_lost);
  /// Returns once the rank is stuck in MPI, or false after stop().
  bool await_standstill(const char* cause, bool is_a_rank_lost);
  void tell(const char* cause);
  /// Returns false, at once, after stop().
  bool pause(std::chrono::milliseconds time) const;

  const Job& job_;
  /// LANDFALL_GRACE, if it is set.
  std::optional<Duration> grace_;
  bool has_told_ = false;
  std::promise<void> stop_;
  std::future<void> stopped_ = stop_.get_future();
  std::future<void> watcher_;
};

}  // namespace landfall::mpi
