#pragma once

#include "transport/fabric/rings.hpp"
#include "transport/udp/egress.hpp"

namespace landfall {

/// Carries the datagrams of a fabric's dead link inside those of the lane's socket, on every card.
/// Meanwhile it hails the peer on the fabric, and goes back once that is answered.
class UdpDetours {
 public:
  UdpDetours(const Node& node, Rings& rings, Egress& fabric, Egress& socket)
      : rings_(rings),
        fabric_(fabric),
        socket_(socket),
        are_possible_(node.job.rails > 1 || !rings.can_renew()) {}

  /// With one card, a link is dead if no renewal mends it. Without renewals, nothing tells a dead
  /// link from a live one on which the card has backed off or given up.
  bool are_possible() const { return are_possible_; }
  bool are_in_use() const { return fabric_.has_detours(); }
  bool takes(const Outgoing& datagram) const {
    return datagram.header.kind != Kind::detour && fabric_.has_detour(datagram.peer);
  }

  /// The link to `peer` seems dead, to this end or the other.
  void begin(int peer, Time now);
  void send(const Outgoing& datagram, Time now);
  void on_hail(int peer, Bytes payload, Time now);

 private:
  struct Hail {
    Time sent;  ///< By the end that has the detour.
    std::uint64_t is_answer = 0;
  };

  struct Link {
    Time alive_until;
    Time hail_at;
    Time renew_at;
  };

  void post(int peer, const Hail& hail);

  Rings& rings_;
  Egress& fabric_;
  Egress& socket_;
  bool are_possible_;
  std::map<int, Link> links_;  ///< By peer.
  std::uint64_t sent_ = 0;
};

}  // namespace landfall
