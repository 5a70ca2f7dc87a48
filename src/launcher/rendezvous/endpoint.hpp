#pragma once

#include <optional>
#include <string>

#include "base/ip_address.hpp"
#include "base/time.hpp"
#include "launcher/rendezvous/detours.hpp"
#include "launcher/run_id.hpp"

namespace landfall {

struct TcpEndpoint {
  std::string name;       ///< "host:port" or "[address]:port", as typed.
  SocketAddress address;  ///< Has only the port until the host has been found.
  /// Many machines resolve their own name to loopback, while others reach them by it from outside.
  /// And others may reach only one of a name's several addresses.
  bool listen_everywhere = false;

  std::string host() const;
  /// Whether only this machine can reach it.
  bool is_local() const { return !listen_everywhere && address.ip().is_loopback(); }
};

/// Where the launchers of a job meet, and how they know each other.
struct Meeting {
  TcpEndpoint endpoint;
  std::string token;
  RunId run;
  Detours detours{};
};

/// Whether the user has named loopback itself, and not a machine whose name leads there.
bool means_loopback(std::string_view host);

/// With brackets around an IPv6 address.
std::string join_host_and_port(std::string_view host, int port);

/// Those of a name's addresses that are worth a call, with IPv4 first.
std::vector<IpAddress> in_calling_order(std::vector<IpAddress> addresses);

/// A host's name may appear late, as a pod's does. Its own launcher needs the address to listen,
/// and waits up to `patience`. The others look it up at each call. Throws
/// Error(Code::invalid_argument).
TcpEndpoint resolve_endpoint(const std::string& name, std::optional<Duration> patience = {});

}  // namespace landfall
