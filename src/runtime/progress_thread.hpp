#pragma once

#include <mutex>
#include <thread>

#include "bootstrap/attendant.hpp"
#include "bootstrap/launcher_link.hpp"
#include "failure/watchdog.hpp"
#include "runtime/rank_driver.hpp"

namespace landfall {

/// The library's own threads in a rank. One does the rank's work while no caller waits. The other
/// shows the engine that the rank is alive, and watches the engine in turn. It never touches the
/// program's memory, where a page fault may take any time.
class ProgressThread {
 public:
  /// `attendant` may be null. `on_failure` runs on the watching thread, once the job has failed.
  ProgressThread(const Attachment& attachment, RankQueues& queues, RankDriver& driver,
                 const Attendant* attendant, std::function<void(const Cause&)> on_failure);
  ProgressThread(const ProgressThread&) = delete;
  ProgressThread& operator=(const ProgressThread&) = delete;
  ~ProgressThread();

  void stop();

  /// Why the job is over, if it is. Once it is, no lane lands anything more.
  std::optional<Cause> failure() const { return watchdog_.failure(); }
  bool is_agreed() const { return watchdog_.is_agreed(); }
  bool is_over() {
    if (watchdog_.must_kill_engine()) kill_engine();
    return watchdog_.is_over();
  }

 private:
  void start(std::thread& thread, void (ProgressThread::*body)());
  void work();
  void watch();
  void kill_engine();
  void on_engine_gone();

  const Attachment& attachment_;
  RankQueues& queues_;
  RankDriver& driver_;
  const Attendant* attendant_;
  std::function<void(const Cause&)> on_failure_;
  Watchdog watchdog_;
  OrphanWatch orphan_watch_;
  std::mutex mutex_;  ///< Guards the threads below, until stopping_ is set.
  std::atomic<bool> stopping_ = false;
  std::atomic<bool> is_watching_ = false;
  std::thread worker_;
  std::thread watcher_;
};

}  // namespace landfall
