#pragma once

#include "base/clock.hpp"
#include "base/fd.hpp"
#include "shm/node.hpp"

namespace landfall {

/// Wakes real threads. The engine's sleep in poll, so each has an eventfd. A rank's sleep on a
/// futex, or in poll with a local socket, which any neighbour can reach without holding a
/// descriptor for it.
class Doorbells final : public Waker {
 public:
  explicit Doorbells(NodeStatus& status);

  /// A rank holds only those of its lane and of the control thread.
  Fd& event(int thread) { return events_[thread]; }

  void wake_thread(int thread) override;
  void wake_rank(Bell& bell) override;

  /// Makes poll() possible. `name` is unique on the machine.
  void listen(std::uint64_t name);
  /// As Bell::wait, but also returns when `fd` is readable. One thread at a time may call.
  void poll(Bell& bell, std::uint32_t seen, int fd, Duration timeout);

 private:
  NodeStatus& status_;
  std::array<Fd, kMaxLanes + 1> events_;
  Fd socket_;
  std::uint64_t name_ = 0;
};

}  // namespace landfall
