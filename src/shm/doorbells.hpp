#pragma once

#include <sys/eventfd.h>

#include "base/clock.hpp"
#include "base/fd.hpp"
#include "shm/node.hpp"

namespace landfall {

/// Wakes real threads. The engine's sleep in poll, so each has an eventfd; ranks sleep on futexes.
class Doorbells final : public Waker {
 public:
  explicit Doorbells(NodeStatus& status) : status_(status) {}

  /// A rank holds only those of its lane and of the control thread.
  Fd& event(int thread) { return events_[thread]; }

  void wake_thread(int thread) override {
    status_.threads[thread].rung_at.store(clock_now(), std::memory_order_relaxed);
    // Always a read-modify-write, so that the news is visible to a thread that is dozing off.
    if (status_.threads[thread].asleep.exchange(0) != 0) eventfd_write(events_[thread].get(), 1);
  }
  void wake_rank(Bell& bell) override { bell.ring(); }

 private:
  NodeStatus& status_;
  std::array<Fd, kMaxLanes + 1> events_;
};

}  // namespace landfall
