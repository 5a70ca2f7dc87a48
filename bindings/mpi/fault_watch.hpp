#pragma once

#include <future>

#include "landfall/job.hpp"

namespace landfall::mpi {

/// Applies MPI's default error handler to a failure of the job that no carried call is there to
/// raise. Without it, a rank that waits in one of MPI's own calls would wait for ever.
class FaultWatch {
 public:
  explicit FaultWatch(const Job& job);
  FaultWatch(const FaultWatch&) = delete;
  FaultWatch& operator=(const FaultWatch&) = delete;
  ~FaultWatch() { stop(); }

  void stop();

 private:
  void watch();
  void end_process_unless_handled(const char* cause);
  /// Returns false, at once, after stop().
  bool pause(std::chrono::milliseconds time) const;

  const Job& job_;
  std::promise<void> stop_;
  std::future<void> stopped_ = stop_.get_future();
  std::future<void> watcher_;
};

}  // namespace landfall::mpi
