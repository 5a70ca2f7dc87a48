#include "shm/doorbells.hpp"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <poll.h>
#include <sodium.h>
#include <sys/socket.h>

#include <bit>

#include "base/waiting.hpp"
#include "shm/handover.hpp"

namespace landfall {
namespace {

Fd make_socket() {
  return Fd(checked(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0),
                    "create a local socket"));
}

/// Linux drops all datagrams but those with the `password`, while their sender waits. Another
/// user's could carry descriptors whose last close blocks the reader.
void bind_to(const Fd& socket, std::uint64_t name, std::uint64_t password) {
  const auto words = std::bit_cast<std::array<std::uint32_t, 2>>(password);
  auto code = std::to_array<sock_filter>(
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ntohl(words[0]), 0, 3),
       BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 4),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ntohl(words[1]), 0, 1),
       BPF_STMT(BPF_RET | BPF_K, sizeof password), BPF_STMT(BPF_RET | BPF_K, 0)});
  sock_fprog filter{};
  filter.len = code.size();
  filter.filter = code.data();
  checked(setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter),
          "guard a local socket");
  const LocalName address(name);
  checked(bind(socket.get(), address.generic(), address.size), "bind a local socket");
}

}  // namespace

Doorbells::Doorbells(NodeStatus& status, std::uint64_t node_name, const JobKey& key)
    : status_(status),
      node_name_(node_name),
      key_(key),
      password_(name_of(-1)),
      socket_(make_socket()) {
  // A ring is charged to its sender until it is read, and all of a node's ranks may have one.
  const int bytes = kMaxRanksPerNode << 10;
  setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUF, &bytes, sizeof bytes);
}

void Doorbells::wake_thread(int thread) {
  status_.threads[thread].rung_at.store(clock_now(), std::memory_order_relaxed);
  // Always a read-modify-write, so that the news is visible to a thread that is dozing off.
  if (status_.threads[thread].asleep.exchange(0) != 0) ring(name_of_thread(thread));
}

void Doorbells::wake_rank(Bell& bell) {
  if (const std::uint64_t name = bell.ring(); name != 0) ring(name);
}

void Doorbells::ring(std::uint64_t name) const {
  const LocalName address(name);
  sendto(socket_.get(), &password_, sizeof password_, 0, address.generic(), address.size);
}

std::uint64_t Doorbells::name_of(int index) const {
  static_assert(sizeof key_ == crypto_shorthash_KEYBYTES);
  const std::array<std::uint64_t, 2> place = {node_name_, static_cast<std::uint64_t>(index)};
  std::uint64_t name = 0;
  crypto_shorthash(reinterpret_cast<unsigned char*>(&name),
                   reinterpret_cast<const unsigned char*>(place.data()), sizeof place,
                   reinterpret_cast<const unsigned char*>(&key_));
  return name;
}

std::uint64_t Doorbells::name_of_thread(int thread) const {
  return name_of(kMaxRanksPerNode + thread);
}

Fd Doorbells::listen_as_thread(int thread) const {
  Fd socket = make_socket();
  bind_to(socket, name_of_thread(thread), password_);
  return socket;
}

void Doorbells::answer(const Fd& socket) { recv(socket.get(), nullptr, 0, 0); }

void Doorbells::listen_as_rank(int local) {
  name_ = name_of(local);
  bind_to(socket_, name_, password_);
}

void Doorbells::poll(Bell& bell, std::uint32_t seen, int fd, Duration timeout) {
  std::array<pollfd, 2> sources{{{socket_.get(), POLLIN, 0}, {fd, POLLIN, 0}}};
  bell.poll_on(name_);
  if (bell.rings() == seen) poll_for(sources, timeout);
  bell.poll_on(0);
  if (sources[0].revents != 0) answer(socket_);
}

}  // namespace landfall
