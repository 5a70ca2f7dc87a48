#pragma once

#include <netinet/in.h>

#include <string>

#include "base/fd.hpp"

namespace landfall {

struct TcpEndpoint {
  std::string name;  ///< "host:port", as typed.
  sockaddr_in address{};
  /// Many machines resolve their own name to loopback, while others reach them by it from outside.
  bool listen_everywhere = false;
};

/// Where the launchers of a job meet, and how they know each other.
struct Meeting {
  TcpEndpoint endpoint;
  std::string token;
};

/// Throws Error(Code::invalid_argument).
TcpEndpoint resolve_endpoint(const std::string& name);

// These sockets never block.

Fd listen_at(const TcpEndpoint& endpoint);
/// The connection may still be under way. If it fails at once, the Fd is empty and errno says why.
Fd connect_to(const TcpEndpoint& endpoint);

/// The socket's own address in dotted form, or nothing if that is loopback.
std::string route_of(int socket);

}  // namespace landfall
