#pragma once

#include <unistd.h>

#include "shm/activity.hpp"
#include "shm/vote_header.hpp"

namespace landfall {

/// Keeps a rank's RankActivity, under the rank's lock. It is always on, so it reads no clock and
/// makes no system call for a step.
class ActivityLog {
 public:
  /// While one lives, the rank waits.
  class Waiting {
   public:
    /// The wait ends at what `now` has become by then.
    Waiting(ActivityLog& log, const Time& now) : log_(log), now_(now) {
      if (log_.waiters_++ == 0) log_.change(true, now_);
    }
    Waiting(const Waiting&) = delete;
    Waiting& operator=(const Waiting&) = delete;
    ~Waiting() {
      if (--log_.waiters_ == 0) log_.change(false, now_);
    }

   private:
    ActivityLog& log_;
    const Time& now_;
  };

  explicit ActivityLog(RankActivity& shown) : shown_(shown) {}

  void on_test() { shown_.tests.add(); }
  void on_step(Operation operation, int members, bool came_last, Time start, Time now) {
    thread_local const pid_t thread = gettid();
    shown_.thread.store(thread, std::memory_order_release);
    if (waiters_ == 0) shown_.changed_at.store(now, std::memory_order_relaxed);
    if (operation == Operation::join) return;
    const auto index = static_cast<std::size_t>(operation);
    auto& count = shown_.lengths.at(index)[StepLengths::class_of(now - start)];
    count.store(count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
    shown_.steps_of[index].add();
    shown_.steps.add();
    if (members == 1) return;
    shown_.shared_steps.add();
    shown_.came_last.add(came_last ? 1 : 0);
    shown_.chances.add(RankActivity::kCertain / members);
  }
  /// It has no vote, so nobody came last in it. But it shows that the job goes on.
  void on_halo_step() { shown_.steps.add(); }

 private:
  void change(bool is_waiting, Time now) {
    const Time before = shown_.changed_at.load(std::memory_order_relaxed);
    shown_.changed_at.store(now, std::memory_order_relaxed);
    shown_.is_waiting.store(is_waiting, std::memory_order_release);
    if (!is_waiting && now > before) shown_.waited_ns.add((now - before).count());
  }

  RankActivity& shown_;
  int waiters_ = 0;
};

}  // namespace landfall
