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
/// Each further rail gets its own when it is first used, so that a card that is stuck fills only
/// its own send buffer. So does each spare flow, which all rails share, since switches hash the
/// source port to choose a path.
class SourcePorts {
 public:
  SourcePorts(Fd listening, const EngineConfig& config);

  int listening() const { return rails_[0].get(); }
  /// The listening one, while the process has no port or descriptor to spare.
  int of(Route route);

  /// The index of the card that must carry datagrams for `node`, or 0 if the route decides.
  int card(int node, int rail) const {
    const int first = config_.ends[node][rail].card;
    return first != 0 && new_cards_[rail] != 0 ? new_cards_[rail] : first;
  }
  /// A card gets a new index when its driver is loaded again.
  void find_card(int rail);

  /// What the kernel knows, from the route or from ICMP. Empty while there is no route.
  std::optional<int> route_mtu(int node, int rail) const;

 private:
  Fd open() const;
  int prepare(const Fd& socket) const;

  const EngineConfig& config_;
  IpOptions ip_;
  std::array<Fd, kMaxRails> rails_;  ///< For flow 0.
  std::array<Fd, kMaxFlows - 1> spares_;
  int sends_until_try_ = 0;
  std::array<int, kMaxRails> new_cards_ = {};
};

}  // namespace landfall
