#pragma once

#include "base/fd.hpp"
#include "shm/segment.hpp"
#include "transport/udp/wire.hpp"

namespace landfall {

/// The names of the socket options that differ between IPv4 and IPv6.
struct IpOptions {
  static IpOptions of(const IpAddress& address);

  int level;
  int mtu_discover;
  int receive_errors;
  int unicast_card;
  int mtu;
};

/// The descriptors that one socket sends from. It listens only on that of the first route.
///
/// Each further route gets its own when it is first used. Switches hash the source port to choose a
/// path, and a card that is stuck fills only its own send buffer.
class SourcePorts {
 public:
  SourcePorts(Fd listening, const EngineConfig& config);

  int listening() const { return sockets_[0][0].get(); }
  /// The listening one, while the machine has no port or descriptor to spare.
  int of(Route route) {
    Fd& socket = sockets_[route.rail][route.flow];
    if (!socket) socket = open(route.rail);
    return socket ? socket.get() : listening();
  }

  /// What the kernel knows, from the route or from ICMP. Empty while there is no route.
  std::optional<int> route_mtu(int node, int rail) const;

 private:
  Fd open(int rail) const;
  int prepare(const Fd& socket) const;

  const EngineConfig& config_;
  IpOptions ip_;
  std::array<std::array<Fd, kMaxFlows>, kMaxRails> sockets_;
};

}  // namespace landfall
