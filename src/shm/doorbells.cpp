#include "shm/doorbells.hpp"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "shm/handover.hpp"

namespace landfall {

Doorbells::Doorbells(NodeStatus& status)
    : status_(status),
      socket_(checked(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0),
                      "create a local socket")) {
  // A ring is charged to its sender until it is read, and all of a node's ranks may have one.
  const int bytes = kMaxRanksPerNode << 10;
  setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUF, &bytes, sizeof bytes);
}

void Doorbells::wake_thread(int thread) {
  status_.threads[thread].rung_at.store(clock_now(), std::memory_order_relaxed);
  // Always a read-modify-write, so that the news is visible to a thread that is dozing off.
  if (status_.threads[thread].asleep.exchange(0) != 0) eventfd_write(events_[thread].get(), 1);
}

void Doorbells::wake_rank(Bell& bell) {
  const std::uint64_t name = bell.ring();
  if (name == 0) return;
  const sockaddr_un address = local_address(name);
  sendto(socket_.get(), "", 0, 0, reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

void Doorbells::listen(std::uint64_t name) {
  name_ = name;
  const sockaddr_un address = local_address(name);
  checked(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
          "bind the rank's local socket");
}

void Doorbells::poll(Bell& bell, std::uint32_t seen, int fd, Duration timeout) {
  std::array<pollfd, 2> sources{{{socket_.get(), POLLIN, 0}, {fd, POLLIN, 0}}};
  const timespec left = to_timespec(timeout);
  bell.poll_on(name_);
  if (bell.rings() == seen) ppoll(sources.data(), sources.size(), &left, nullptr);
  bell.poll_on(0);
  // Whoever sent it, nothing of it is read.
  if (sources[0].revents != 0) recv(socket_.get(), nullptr, 0, 0);
}

}  // namespace landfall
