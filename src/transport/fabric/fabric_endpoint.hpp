#pragma once

#include "transport/fabric/rings.hpp"
#include "transport/udp/udp_endpoint.hpp"

namespace landfall {

/// A lane's blocks and one-sided calls on a fabric. It runs the same protocol as a socket, with its
/// numbers, credit, order and probes, and has Rings carry the datagrams. It renews a link whose
/// probes go unanswered, since the card may have backed off or given up.
class FabricEndpoint {
 public:
  FabricEndpoint(const Node& node, Rings& rings, const Uplink& uplink,
                 const UdpEndpoint::Config& config);

  /// A driver repeats: its begin(), its receive() for all of read(), its finish(), and write().
  UdpEndpoint& protocol() { return protocol_; }
  std::span<const Bytes> read(Time now);
  bool has_unread() const { return rings_.has_more(); }
  void write(Time now);

  Time deadline() const { return std::min(protocol_.deadline(), rings_.deadline()); }
  Unanswered longest_wait(Time now) const;

 private:
  struct Probes {
    Time unanswered_since = kNever;
    Time last;
  };

  const Node& node_;
  Rings& rings_;
  Uplink uplink_;
  UdpEndpoint protocol_;
  std::vector<Probes> probes_;  ///< By peer.
};

}  // namespace landfall
