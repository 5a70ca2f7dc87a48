#pragma once

#include "transport/fabric/rings.hpp"
#include "transport/udp/udp_endpoint.hpp"

namespace landfall {

/// A lane's blocks and one-sided calls on a fabric. It runs the same protocol as a socket, with its
/// numbers, credit, order and probes, and has Rings carry the datagrams.
class FabricEndpoint {
 public:
  FabricEndpoint(const Node& node, Rings& rings, const Uplink& uplink,
                 const UdpEndpoint::Config& config);

  /// A driver repeats: its begin(), its receive() for all of read(), its finish(), and write().
  UdpEndpoint& protocol() { return protocol_; }
  std::span<const Bytes> read(Time now) { return rings_.receive(now); }
  bool has_unread() const { return rings_.has_more(); }
  void write(Time now);

  Time deadline() const { return std::min(protocol_.deadline(), rings_.deadline()); }
  Unanswered longest_wait(Time now) const;

 private:
  const Node& node_;
  Rings& rings_;
  Uplink uplink_;
  UdpEndpoint protocol_;
};

}  // namespace landfall
