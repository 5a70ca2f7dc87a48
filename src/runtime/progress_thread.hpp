#pragma once

#include <functional>
#include <thread>

#include "agreement/watchdog.hpp"
#include "runtime/attachment.hpp"

namespace landfall {

/// The library's own thread in a rank. It shows the engine that the rank is alive, watches the
/// engine in turn, and casts the votes of started plans.
class ProgressThread {
 public:
  /// `cast_votes` must not block, or the rank would seem paused. If it returns false it runs again.
  ProgressThread(const Attachment& attachment, RankQueues& queues,
                 std::function<bool()> cast_votes);
  ProgressThread(const ProgressThread&) = delete;
  ProgressThread& operator=(const ProgressThread&) = delete;
  ~ProgressThread();

  /// Why the job is over, if it is. Once it is, nothing more lands.
  std::optional<Cause> failure() const { return watchdog_.failure(); }
  bool is_over() const { return watchdog_.is_over(); }

 private:
  void run();
  void watch_engine(Time now);

  const Attachment& attachment_;
  RankQueues& queues_;
  std::function<bool()> cast_votes_;
  Watchdog watchdog_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace landfall
