#pragma once

#include "transport/fabric/udp_detours.hpp"
#include "transport/udp/udp_endpoint.hpp"

namespace landfall {

/// A lane's blocks and one-sided calls on a fabric. It runs the same protocol as a socket, with its
/// numbers, credit, order and probes, and has Rings carry the datagrams. It renews a link whose
/// probes go unanswered, since the card may have backed off or given up. With several cards,
/// that link takes a detour by the lane's `socket` meanwhile.
class FabricEndpoint {
 public:
  FabricEndpoint(const Node& node, Rings& rings, Egress& socket, const Uplink& uplink,
                 const UdpEndpoint::Config& config);

  /// A driver repeats: its begin(), its receive() for all of read(), finish(), and write().
  UdpEndpoint& protocol() { return protocol_; }
  std::span<const Bytes> read(Time now);
  /// The socket has had one of the protocol's datagrams.
  void on_detour(int peer, Bytes datagram, Time now);
  /// True if another pass should follow at once. The socket must send afterwards.
  bool finish(Time now);
  void write(Time now);

  Time deadline() const { return std::min(protocol_.deadline(), rings_.deadline()); }
  Unanswered longest_wait(Time now) const;

 private:
  struct Probes {
    Time unanswered_since = kNever;
    Time last;
  };

  void on_probe(const Outgoing& probe, Time now);

  const Node& node_;
  Rings& rings_;
  Uplink uplink_;
  UdpEndpoint protocol_;
  UdpDetours detours_;
  std::vector<Probes> probes_;  ///< By peer.
};

}  // namespace landfall
