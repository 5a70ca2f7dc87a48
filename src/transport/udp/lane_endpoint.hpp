#pragma once

#include <memory>

#include "transport/udp/flow.hpp"
#include "transport/udp/ingress.hpp"
#include "transport/udp/transit.hpp"

namespace landfall {

struct LaneConfig {
  std::uint64_t buffer_bytes = 0;  ///< What the socket can hold, in units of credit.
  std::uint64_t first_number = 0;  ///< The same throughout the job.
};

/// Carries accesses between one lane and its namesakes on the other nodes. It owns no socket or
/// clock: a pass is begin(), receive() for each datagram, and send(), which fills egress().
class LaneEndpoint final : public RmaTransport {
 public:
  LaneEndpoint(const Node& node, int lane, Regions& regions, const Uplink& uplink,
               const LaneConfig& config);

  void post(const Access& access) override;
  Queue<AccessId>& completions() override { return shared_.accesses.completions(); }

  void begin(Time now);
  void receive(Bytes bytes);
  /// True if this pass has received or sent data.
  bool send();

  Egress& egress() { return egress_; }
  Time deadline() const { return std::min(next_poll_, egress_.deadline()); }

 private:
  struct Peer {
    std::unique_ptr<Flow> flow;
    bool in_rotation = false;
  };

  Flow& flow(int node);
  void attend(int node);
  bool send_trains();
  void poll_flows();
  void estimate_transit();

  const Node& node_;
  ThreadStatus& status_;
  Egress egress_;
  Ingress ingress_;
  FlowContext shared_;
  Transit transit_;

  std::vector<Peer> peers_;
  Queue<int> rotation_;  ///< Nodes with something to send, in the order of their turns.
  Time now_;
  Time next_poll_ = kNever;
  bool received_ = false;
};

}  // namespace landfall
