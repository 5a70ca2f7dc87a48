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
  int traffic_class;
  int receive_traffic_class;
};

/// The descriptors of one UdpSocket.
///
/// Each rail has its own, bound to its address, so that a card that is stuck fills only its own
/// send buffers. A spare flow gets one when it is first used, since switches hash the source port
/// to choose a path.
class SourcePorts {
 public:
  SourcePorts(RailSockets listening, const EngineConfig& config);
  /// Only to send from, on another thread. It lacks the rails for which no descriptor is free.
  SourcePorts copy() const;

  int rails() const { return std::max(config_.job.rails, 1); }
  int listening(int rail = 0) const { return rails_[rail].listening.get(); }
  /// It is readable while any that listens is.
  int any_listening() const { return all_listening_ ? all_listening_.get() : listening(); }
  /// That of the rail's first flow, while the process has no port or descriptor to spare.
  int of(Route route);

  /// The index of the card that must carry datagrams for `node`, or 0 if the route decides.
  int card(int node, int rail) const {
    return config_.ends[node][rail].card != 0 ? rails_[rail].card : 0;
  }
  /// A card gets a new index when its driver is loaded again.
  void find_card(int rail);

  /// What the kernel knows, from the route or from ICMP. Empty while there is no route.
  std::optional<int> route_mtu(int node, int rail) const;

  /// Frees the job's port. Another thread may still poll a descriptor, so their numbers stay taken.
  void release();
  /// The same in a forked child, which never uses this object again.
  void close_in_child() const;

 private:
  struct OfRail {
    Fd listening;
    /// IPv6 takes the card that a datagram names for a mere hint. So there the first flow leaves by
    /// this, which has the same port and is bound to the card, as the spares then are.
    Fd on_card;
    std::array<Fd, kMaxFlows - 1> spares;
    int card = 0;

    int first_flow() const { return on_card ? on_card.get() : listening.get(); }
  };

  explicit SourcePorts(const EngineConfig& config);

  const IpAddress& own_ip(int rail) const { return config_.ends[config_.node][rail].ip; }
  bool must_bind_to_card(int rail) const;
  // These two are empty if they fail.
  Fd open_on_card(int rail, int card) const;
  Fd open_spare(int rail) const;
  bool prepare_to_send(const Fd& socket) const;
  int prepare(const Fd& socket) const;

  const EngineConfig& config_;
  IpOptions ip_;
  std::array<OfRail, kMaxRails> rails_;
  Fd all_listening_;  ///< With several rails.
  int sends_until_try_ = 0;
};

}  // namespace landfall
