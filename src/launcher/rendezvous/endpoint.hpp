#pragma once

#include <netinet/in.h>

#include <string>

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

}  // namespace landfall
