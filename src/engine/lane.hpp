#pragma once

#include "rma/landing.hpp"
#include "rma/order_reader.hpp"
#include "rma/origin.hpp"
#include "transport/fabric/fabric_endpoint.hpp"
#include "transport/shm/shm_transport.hpp"
#include "transport/udp/udp_endpoint.hpp"

namespace landfall {

/// One data thread of an engine: joins its ranks' blocks and one-sided calls to the transports.
/// It owns no socket, thread or clock.
///
/// A driver repeats: begin(), receive() for each datagram that has come, finish(), and then it
/// sends and clears egress(). When finish() returns false it may sleep until deadline(), a
/// datagram, or a wake-up.
class Lane {
 public:
  /// With `rings`, its blocks and one-sided calls take those, and only votes take its socket.
  Lane(const Node& node, int index, const Uplink& uplink, std::uint64_t first_number = 0,
       Rings* rings = nullptr);

  void begin(Time now);
  void receive(Bytes bytes, Duration waited = {});
  /// The same for several that last until it returns, which is faster.
  void receive_all(const auto& datagrams) {
    for (const auto& [bytes, waited] : datagrams) {
      ordinary_.borrow(bytes);
      receive(bytes, waited);
    }
    ordinary_.flush();
  }
  /// Receives what has come in the rings, if it has any.
  void read_rings();
  /// True if the pass found work, so that another should follow at once.
  bool finish();
  /// Likewise sends what finish() has left for them.
  void write_rings();

  /// Whether ranks that share cores have just begun a step. The rest may be waiting for this core.
  bool ranks_are_entering() const { return now_ < entering_until_; }
  bool takes_turns() const { return node_.status.turns.are_taken(now_); }
  /// Spinning then gains nothing, and takes cores from a network that runs in software. On a
  /// fabric it cannot be known, since a wait in the peer's ring looks like one for the link.
  bool is_link_bound() const {
    return fabric_ == nullptr && (udp_.is_link_bound() || nap() != Duration{});
  }
  /// For how long it should sleep before a datagram may wake it. Blocks that trickle in from a slow
  /// network would each cost a wake-up, and those take the cores that such a network runs on.
  Duration nap() const;

  /// A loss may bring a second copy, which could still be on its way when the step is over.
  std::span<const Bytes> referred_buffers() const {
    return udp_.is_lossy() ? std::span<const Bytes>() : orders_.referred_buffers();
  }
  /// Each landing there is a system call, which several trains should share.
  bool lands_in_ordinary_memory() const { return orders_.lands_in_ordinary_memory(); }
  /// Other threads will use this one's core while it waits.
  void share_core() { udp_.share_core(); }

  Egress& egress() { return udp_.egress(); }
  /// That of its blocks, which is another if they take the rings.
  Egress& data_egress() { return data_.egress(); }
  Time deadline() const;
  /// Once true, the lane never touches a rank's memory or sends again. It should still be given
  /// its datagrams until the verdict stands.
  bool halted() const { return halted_; }

 private:
  void halt();
  void report();
  Unanswered longest_wait() const;

  const Node& node_;
  ThreadStatus& status_;
  Landing landing_;
  ShmTransport shm_;
  UdpEndpoint udp_;
  std::unique_ptr<FabricEndpoint> fabric_;
  UdpEndpoint& data_;  ///< The protocol of one of those.
  Origin origin_;
  OrdinaryBlocks ordinary_;
  Teller teller_;  ///< Idle except in kTellersLane.
  OrderReader orders_;
  Time now_;
  Time next_showing_;
  Time entering_until_;
  Time landed_at_;  ///< The latest block.
  bool has_orders_ = false;
  bool resends_ = false;
  bool halted_ = false;
};

}  // namespace landfall
