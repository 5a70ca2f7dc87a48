#pragma once

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>

#include "base/fd.hpp"

namespace landfall {

struct Pipe {
  explicit Pipe(int flags = 0) {
    std::array<int, 2> ends{};
    checked(::pipe2(ends.data(), O_CLOEXEC | flags), "open a pipe");
    out = Fd(ends[0]);
    in = Fd(ends[1]);
  }

  Fd out;
  Fd in;
};

inline std::pair<Fd, Fd> open_packet_sockets() {
  std::array<int, 2> ends{};
  checked(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "open a socket");
  return {Fd(ends[0]), Fd(ends[1])};
}

/// Its descriptor is readable while any of the sockets is.
class SocketSet {
 public:
  int fd() const { return epoll_.get(); }
  /// Unless it is there.
  void add(int socket) const {
    epoll_event event{EPOLLIN, {}};
    const int result = ::epoll_ctl(fd(), EPOLL_CTL_ADD, socket, &event);
    if (errno != EEXIST) checked(result, "watch a socket");
  }
  void remove(int socket) const { ::epoll_ctl(fd(), EPOLL_CTL_DEL, socket, nullptr); }

 private:
  Fd epoll_{checked(::epoll_create1(EPOLL_CLOEXEC), "watch sockets")};
};

}  // namespace landfall
