#include "transport/fabric/tcp_gate.hpp"

#include <netinet/tcp.h>
#include <sodium.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <atomic>
#include <deque>

#include "base/ip_address.hpp"

namespace landfall {
namespace {

/// The kernel keeps a caller that has sent nothing for so long, at the cost of no descriptor.
constexpr int kDeferSeconds = 60;
/// Of a lane: callers that the kernel has passed on before they sent anything, as in a flood.
constexpr std::size_t kMostSilentCallers = 16;
constexpr int kIpv6AndTcpHeaderBytes = 60;

enum class KeyDue : std::uint8_t { none, to_peer, from_peer };

const Segment* guarded = nullptr;
/// By descriptor. An entry outlives a socket that is closed before its first bytes.
std::array<std::atomic<KeyDue>, 1 << 20> keys_due;
thread_local bool packets_are_small = false;

std::atomic<KeyDue>& key_due(int fd) {
  return keys_due[static_cast<std::size_t>(fd) % keys_due.size()];
}

bool is_guarded(int fd) {
  int protocol = 0;
  socklen_t size = sizeof protocol;
  return guarded != nullptr && getsockopt(fd, SOL_SOCKET, SO_PROTOCOL, &protocol, &size) == 0 &&
         protocol == IPPROTO_TCP;
}

void set_tcp_option(int fd, int option, int value) {
  setsockopt(fd, IPPROTO_TCP, option, &value, sizeof value);
}

bool is_card(const SocketAddress& target) {
  const auto is_target = [&](const CardAddress& card) {
    const SocketAddress address(reinterpret_cast<const sockaddr*>(card.name.data()));
    return address.ip() == target.ip() && address.port() == target.port();
  };
  for (int node = 0; node < guarded->config().job.nodes; ++node) {
    if (std::ranges::any_of(guarded->card_addresses(node), is_target)) return true;
  }
  return false;
}

/// No peer calls a spare endpoint, and libfabric 2 crashes on a caller that outlasts one.
bool is_of_spare(int listener) {
  sockaddr_storage own{};
  socklen_t size = sizeof own;
  auto* const address = reinterpret_cast<sockaddr*>(&own);
  return getsockname(listener, address, &size) != 0 || !is_card(SocketAddress(address));
}

/// If false, errno is EAGAIN for a caller that has yet to send anything.
bool take_key(int fd) {
  JobKey key{};
  const ssize_t bytes = recvfrom(fd, &key, sizeof key, MSG_DONTWAIT, nullptr, nullptr);
  if (bytes < 0 && errno == EAGAIN) return false;
  if (bytes != sizeof key || sodium_memcmp(&key, &guarded->config().job.key, sizeof key) != 0) {
    errno = ECONNRESET;
    return false;
  }
  key_due(fd) = KeyDue::none;
  return true;
}

/// It tells a socket from a later one with the same descriptor. 0 if that is closed.
ino_t inode_of(int fd) {
  struct stat status = {};
  return fstat(fd, &status) == 0 ? status.st_ino : 0;
}

void add_silent_caller(int fd) {
  struct SilentCaller {
    int fd;
    ino_t inode;
  };
  thread_local std::deque<SilentCaller> callers;
  std::erase_if(callers, [](const SilentCaller& each) {
    return key_due(each.fd) != KeyDue::from_peer || inode_of(each.fd) != each.inode;
  });
  callers.push_back({fd, inode_of(fd)});
  if (callers.size() <= kMostSilentCallers) return;
  // libfabric then reads its end, and closes it.
  shutdown(callers.front().fd, SHUT_RDWR);
  callers.pop_front();
}

}  // namespace

void guard_tcp_ports(const Segment& segment) { guarded = &segment; }

void connect_with_small_packets(bool are_small) { packets_are_small = are_small; }

// These have the symbols of the C library's functions. For all but TCP they do the same as those.
#pragma GCC visibility push(default)
int gate_listen(int fd, int backlog) __asm__("listen");
int gate_accept(int listener, sockaddr* address, socklen_t* size) __asm__("accept");
int gate_connect(int fd, const sockaddr* address, socklen_t size) __asm__("connect");
ssize_t gate_send(int fd, const void* data, std::size_t bytes, int flags) __asm__("send");
ssize_t gate_recv(int fd, void* data, std::size_t bytes, int flags) __asm__("recv");
#pragma GCC visibility pop

int gate_listen(int fd, int backlog) {
  if (is_guarded(fd)) set_tcp_option(fd, TCP_DEFER_ACCEPT, kDeferSeconds);
  return static_cast<int>(syscall(SYS_listen, fd, backlog));
}

int gate_accept(int listener, sockaddr* address, socklen_t* size) {
  if (!is_guarded(listener)) return accept4(listener, address, size, 0);
  const int fd = accept4(listener, address, size, SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (fd < 0 || take_key(fd)) return fd;
  if (errno == EAGAIN && !is_of_spare(listener)) {
    key_due(fd) = KeyDue::from_peer;
    add_silent_caller(fd);
    return fd;
  }
  close(fd);
  errno = EAGAIN;
  return -1;
}

int gate_connect(int fd, const sockaddr* address, socklen_t size) {
  if (is_guarded(fd)) {
    key_due(fd) = is_card(SocketAddress(address)) ? KeyDue::to_peer : KeyDue::none;
    if (packets_are_small) set_tcp_option(fd, TCP_MAXSEG, kSmallestMtu - kIpv6AndTcpHeaderBytes);
  }
  return static_cast<int>(syscall(SYS_connect, fd, address, size));
}

ssize_t gate_send(int fd, const void* data, std::size_t bytes, int flags) {
  if (key_due(fd) == KeyDue::to_peer && is_guarded(fd)) {
    // The socket is empty, so it takes the whole key. One packet carries that and the greeting.
    const JobKey& key = guarded->config().job.key;
    if (sendto(fd, &key, sizeof key, flags | MSG_MORE, nullptr, 0) < 0) return -1;
    key_due(fd) = KeyDue::none;
  }
  return sendto(fd, data, bytes, flags, nullptr, 0);
}

ssize_t gate_recv(int fd, void* data, std::size_t bytes, int flags) {
  if (key_due(fd) == KeyDue::from_peer && is_guarded(fd) && !take_key(fd)) return -1;
  return recvfrom(fd, data, bytes, flags, nullptr, nullptr);
}

}  // namespace landfall
