#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <thread>

#include "base/time.hpp"

namespace landfall::disk_sim {

/// Runs processes one at a time, in the order of a virtual clock, so that a seed replays exactly.
/// Each is a thread, since the code under test blocks in its calls to the disk.
class Scheduler {
 public:
  struct Process {
    Duration due{};
    bool is_killed = false;
    bool is_over = false;
    std::condition_variable turn{};
    std::thread thread{};
  };

  Duration now() const { return now_; }

  /// Returns once `first`, and all that it has started, are over.
  void run(std::function<void()> first) {
    std::unique_lock lock(mutex_);
    start(std::move(first));
    pass_on();
    all_over_.wait(lock, [&] { return current_ == nullptr; });
    lock.unlock();
    for (Process& each : processes_) each.thread.join();
  }

  // These are for processes.

  Process& start(std::function<void()> body) {
    Process& process = processes_.emplace_back();
    process.due = now_;
    process.thread = std::thread([this, &process, body = std::move(body)] {
      const std::scoped_lock lock(mutex_);
      try {
        await_turn(process);
        body();
      } catch (const Killed&) {
      }
      process.is_over = true;
      pass_on();
    });
    return process;
  }

  void sleep(Duration time) {
    Process& self = *current_;
    self.due = std::max(self.due, now_ + time);
    pass_on();
    await_turn(self);
  }

  void kill(Process& process) const {
    process.is_killed = true;
    process.due = now_;
  }

 private:
  /// No std::exception, so that the code under test cannot clean up.
  struct Killed {};

  void pass_on() {
    current_ = nullptr;
    for (Process& each : processes_) {
      if (!each.is_over && (current_ == nullptr || each.due < current_->due)) current_ = &each;
    }
    if (current_ == nullptr) return all_over_.notify_one();
    now_ = current_->due;
    current_->turn.notify_one();
  }

  /// Whoever runs holds the mutex.
  void await_turn(Process& self) {
    std::unique_lock lock(mutex_, std::adopt_lock);
    self.turn.wait(lock, [&] { return current_ == &self; });
    lock.release();
    if (self.is_killed) throw Killed{};  // NOLINT(hicpp-exception-baseclass)
  }

  std::mutex mutex_;
  std::condition_variable all_over_;
  std::list<Process> processes_;
  Process* current_ = nullptr;
  Duration now_{};
};

}  // namespace landfall::disk_sim
