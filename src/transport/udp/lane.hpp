#pragma once

#include <memory>

#include "transport/udp/flow.hpp"
#include "transport/udp/ingress.hpp"
#include "transport/udp/local_puts.hpp"
#include "transport/udp/transit.hpp"

namespace landfall {

struct LaneConfig {
  std::uint64_t buffer_bytes = 0;  ///< What the socket can hold, in units of credit.
  std::uint64_t first_number = 0;  ///< The same throughout the job.
};

/// The protocol of one data thread. It owns no socket, thread or clock.
///
/// A driver repeats: begin(), receive() for each datagram that has come, finish(), and then it
/// sends and clears egress(). When finish() returns false it may sleep until deadline(), a
/// datagram, or a wake-up.
class Lane final : private Carrier {
 public:
  Lane(const Node& node, int index, const Uplink& uplink, const LaneConfig& config);

  void begin(Time now);
  void receive(Bytes bytes);
  /// True if the pass found work, so that another should follow at once.
  bool finish();

  Egress& egress() { return egress_; }
  Time deadline() const { return halted_ ? kNever : std::min(next_poll_, egress_.deadline()); }
  /// Once true, the lane never touches a heap or sends again.
  bool halted() const { return halted_; }

 private:
  struct Peer {
    std::unique_ptr<Flow> flow;
    bool in_rotation = false;
  };

  void carry(int node, const Put& put) override;
  Flow& flow(int node);
  void attend(int node);
  bool send_trains();
  bool copy_within_node(std::size_t most);
  void poll_flows();
  void estimate_transit();

  const Node& node_;
  int index_;
  ThreadStatus& status_;
  Egress egress_;
  Ingress ingress_;
  Origin origin_;
  Landing landing_;
  Credit credit_;
  Transit transit_;
  CongestionWindow congestion_;
  LaneParts parts_;

  std::vector<Peer> peers_;
  Queue<int> rotation_;  ///< Nodes with something to send, in the order of their turns.
  LocalPuts local_puts_;
  Time now_;
  Time next_poll_ = kNever;
  bool received_ = false;
  bool halted_ = false;
};

}  // namespace landfall
