#pragma once

#include <thread>

#include "failure/watchdog.hpp"
#include "runtime/rank_driver.hpp"

namespace landfall {

/// The library's own thread in a rank. It shows the engine that the rank is alive, watches the
/// engine in turn, and does the rank's work while no caller waits.
class ProgressThread {
 public:
  ProgressThread(const Attachment& attachment, RankQueues& queues, RankDriver& driver);
  ProgressThread(const ProgressThread&) = delete;
  ProgressThread& operator=(const ProgressThread&) = delete;
  ~ProgressThread();

  void stop();

  /// Why the job is over, if it is. Once it is, nothing more lands.
  std::optional<Cause> failure() const { return watchdog_.failure(); }
  bool is_over() {
    if (watchdog_.must_kill_engine()) kill_engine();
    return watchdog_.is_over();
  }

 private:
  void run();
  void kill_engine();
  void on_engine_gone();

  const Attachment& attachment_;
  RankDriver& driver_;
  Watchdog watchdog_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace landfall
