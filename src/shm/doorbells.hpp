#pragma once

#include "base/clock.hpp"
#include "base/fd.hpp"
#include "shm/node.hpp"

namespace landfall {

/// Wakes real threads. They sleep on a futex, or in poll with a local socket, which any process of
/// the node can reach without holding a descriptor for it.
class Doorbells final : public Waker {
 public:
  /// `node_name` is unique on the machine. Every user can see it, so the `key` goes into the
  /// sockets' names too, or another could take them first.
  Doorbells(NodeStatus& status, std::uint64_t node_name, const JobKey& key);

  void wake_thread(int thread) override;
  void wake_rank(Bell& bell) override;

  /// The socket that wake_thread() makes readable.
  Fd listen_as_thread(int thread) const;
  /// Takes one ring from such a socket.
  static void answer(const Fd& socket);

  /// Makes poll() possible.
  void listen_as_rank(int local);
  /// As Bell::wait, but also returns when `fd` is readable. One thread at a time may call.
  void poll(Bell& bell, std::uint32_t seen, int fd, Duration timeout);

 private:
  std::uint64_t name_of(int index) const;
  std::uint64_t name_of_thread(int thread) const;
  void ring(std::uint64_t name) const;

  NodeStatus& status_;
  std::uint64_t node_name_;
  JobKey key_;
  std::uint64_t password_;
  Fd socket_;
  std::uint64_t name_ = 0;
};

}  // namespace landfall
