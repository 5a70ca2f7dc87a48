#pragma once

#include "failure/contacts.hpp"
#include "transport/udp/egress.hpp"

namespace landfall {

/// A rank's word to the other engines that its own has died, in that engine's name. If it is lost,
/// they find the node silent instead.
class Obituary {
 public:
  Obituary(const Node& node, Time now) : egress_(node, node.index, kControl, counts_, uplink_) {
    egress_.begin(now);
    for (const int contact : contacts_of(node.index, node.job.nodes))
      egress_.send(contact, {.kind = Kind::obituary});
  }

  /// For the control sockets of other nodes.
  std::span<const Outgoing> datagrams() const { return egress_.pending(); }

 private:
  Counts counts_{};
  /// Without a network profile, since the rank may exit before a delayed datagram is due.
  Uplink uplink_;
  Egress egress_;
};

}  // namespace landfall
