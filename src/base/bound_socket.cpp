#include "base/bound_socket.hpp"

#include <fmt/format.h>
#include <linux/in6.h>

namespace landfall {

IpAddress any_address() {
  const Fd trial(::socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return trial ? IpAddress(in6addr_any) : IpAddress(in_addr{INADDR_ANY});
}

Fd open_socket(const IpAddress& ip, int type) {
  Fd fd(checked(::socket(ip.family(), type | SOCK_CLOEXEC, 0), "open a socket"));
  const int off = 0;
  if (ip.is_v6()) ::setsockopt(fd.get(), IPPROTO_IPV6, IPV6_V6ONLY, &off, sizeof off);
  return fd;
}

void prefer_permanent_address(int socket) {
  const int kind = IPV6_PREFER_SRC_PUBLIC;
  ::setsockopt(socket, IPPROTO_IPV6, IPV6_ADDR_PREFERENCES, &kind, sizeof kind);
}

BoundSocket bind_udp(const IpAddress& ip, int port) {
  Fd fd = open_socket(ip, SOCK_DGRAM);
  SocketAddress address(ip, htons(port));
  socklen_t size = address.size();
  const int bound = ::bind(fd.get(), address.get(), size);
  if (bound < 0 && port == 0 && errno == EADDRINUSE) {
    throw Error(
        Code::startup,
        fmt::format("cannot bind a UDP socket: {}, or give --port (LANDFALL_PORT)", kNoFreePort));
  }
  checked(bound, fmt::format("bind UDP port {}", port));
  checked(::getsockname(fd.get(), address.get(), &size), "read a socket's port");
  return {std::move(fd), address.port()};
}

}  // namespace landfall
