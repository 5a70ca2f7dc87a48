#pragma once

#include "rma/landing.hpp"
#include "rma/origin.hpp"
#include "transport/shm/shm_transport.hpp"
#include "transport/udp/lane_endpoint.hpp"

namespace landfall {

/// One data thread of an engine: joins its ranks' one-sided calls to the transports.
/// It owns no socket, thread or clock.
///
/// A driver repeats: begin(), receive() for each datagram that has come, finish(), and then it
/// sends and clears egress(). When finish() returns false it may sleep until deadline(), a
/// datagram, or a wake-up.
class Lane {
 public:
  Lane(const Node& node, int index, const Uplink& uplink, const LaneConfig& config);

  void begin(Time now);
  void receive(Bytes bytes);
  /// True if the pass found work, so that another should follow at once.
  bool finish();

  Egress& egress() { return udp_.egress(); }
  Time deadline() const { return halted_ ? kNever : udp_.deadline(); }
  /// Once true, the lane never touches a heap or sends again.
  bool halted() const { return halted_; }

 private:
  const Node& node_;
  ThreadStatus& status_;
  Landing landing_;
  ShmTransport shm_;
  LaneEndpoint udp_;
  Origin origin_;
  bool halted_ = false;
};

}  // namespace landfall
