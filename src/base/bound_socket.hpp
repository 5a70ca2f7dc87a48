#pragma once

#include "base/fd.hpp"
#include "base/ip_address.hpp"

namespace landfall {

struct BoundSocket {
  Fd socket;
  std::uint16_t port = 0;  ///< In network byte order.
};

/// What a socket binds to serve both families. A kernel may be built or booted without IPv6.
IpAddress any_address();

/// A socket that can bind `ip`. `type` is SOCK_DGRAM or SOCK_STREAM.
Fd open_socket(const IpAddress& ip, int type);

/// For the source of an IPv6 socket that has yet to connect.
void prefer_permanent_address(int socket);

/// `port` is a plain number, or 0 for any free one. Throws Error(Code::startup).
BoundSocket bind_udp(const IpAddress& ip, int port = 0);

}  // namespace landfall
