#pragma once

#include "rma/landing.hpp"
#include "rma/order_reader.hpp"
#include "rma/origin.hpp"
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
  Lane(const Node& node, int index, const Uplink& uplink, std::uint64_t first_number = 0);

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
  /// True if the pass found work, so that another should follow at once.
  bool finish();

  /// Whether ranks that share cores have just begun a step. The rest may be waiting for this core.
  bool ranks_are_entering() const { return now_ < entering_until_; }
  /// Spinning then gains nothing, and takes cores from a network that runs in software.
  bool is_link_bound() const { return udp_.is_link_bound(); }

  Egress& egress() { return udp_.egress(); }
  Time deadline() const { return halted_ ? kNever : std::min(udp_.deadline(), teller_.deadline()); }
  /// Once true, the lane never touches a rank's memory or sends again. It should still be given
  /// its datagrams until the verdict stands.
  bool halted() const { return halted_; }

 private:
  void halt();
  void report();

  const Node& node_;
  ThreadStatus& status_;
  Landing landing_;
  ShmTransport shm_;
  UdpEndpoint udp_;
  Origin origin_;
  OrdinaryBlocks ordinary_;
  Teller teller_;  ///< Idle except in kTellersLane.
  OrderReader orders_;
  Time now_;
  Time next_showing_;
  Time entering_until_;
  bool has_orders_ = false;
  bool resends_ = false;
  bool halted_ = false;
};

}  // namespace landfall
