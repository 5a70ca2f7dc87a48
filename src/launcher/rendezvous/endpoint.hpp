#pragma once

#include <netinet/in.h>

#include <optional>
#include <string>

#include "base/time.hpp"
#include "launcher/run_id.hpp"

namespace landfall {

struct TcpEndpoint {
  std::string name;       ///< "host:port", as typed.
  sockaddr_in address{};  ///< Has only the port until the host has been found.
  /// Many machines resolve their own name to loopback, while others reach them by it from outside.
  /// And others may reach only one of a name's several addresses.
  bool listen_everywhere = false;

  std::string host() const { return name.substr(0, name.find(':')); }
};

/// Where the launchers of a job meet, and how they know each other.
struct Meeting {
  TcpEndpoint endpoint;
  std::string token;
  RunId run;
};

/// A host's name may appear late, as a pod's does. Its own launcher needs the address to listen,
/// and waits up to `patience`. The others look it up at each call. Throws
/// Error(Code::invalid_argument).
TcpEndpoint resolve_endpoint(const std::string& name, std::optional<Duration> patience = {});

}  // namespace landfall
