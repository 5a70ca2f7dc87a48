#include "transport/udp/lane_endpoint.hpp"

namespace landfall {
namespace {

/// What one pass sends before it looks at its socket again.
constexpr std::size_t kSendBytesPerPass = 220 << 10;

}  // namespace

LaneEndpoint::LaneEndpoint(const Node& node, int lane, Regions& regions, const Uplink& uplink,
                           const LaneConfig& config)
    : node_(node),
      status_(node.status.threads[lane]),
      egress_(node, lane, uplink),
      ingress_(node.job, node.index, lane, status_.counts, egress_.probes()),
      shared_{.egress = egress_,
              .regions = regions,
              .counts = status_.counts,
              .credit = {config.buffer_bytes, node.job.nodes},
              .first_number = config.first_number},
      transit_(config.buffer_bytes),
      peers_(node.job.nodes) {}

void LaneEndpoint::post(const Access& access) {
  flow(access.node).enqueue(access);
  attend(access.node);
}

void LaneEndpoint::begin(Time now) {
  now_ = now;
  received_ = false;
  egress_.begin(now);
}

void LaneEndpoint::receive(Bytes bytes) {
  received_ = true;
  const std::optional<Datagram> datagram = ingress_.open(bytes);
  if (!datagram) return;
  transit_.on_receive(bytes.size());
  const int node = datagram->header.node;
  flow(node).receive(*datagram, now_);
  attend(node);
  if (datagram->header.kind != Kind::ack) return;
  node_.status.round_trips[node].keep_least(flow(node).path().least_round_trip());
}

bool LaneEndpoint::send() {
  estimate_transit();
  for (int node = shared_.credit.grant(); node >= 0; node = shared_.credit.grant()) {
    flow(node).on_grant(now_);
    attend(node);
  }
  const bool sent = send_trains();
  poll_flows();
  return sent || received_;
}

Flow& LaneEndpoint::flow(int node) {
  std::unique_ptr<Flow>& flow = peers_[node].flow;
  if (!flow) flow = std::make_unique<Flow>(node, shared_);
  return *flow;
}

/// Brings the rotation and the timer up to date with a flow that has changed.
void LaneEndpoint::attend(int node) {
  Peer& peer = peers_[node];
  next_poll_ = std::min(next_poll_, peer.flow->deadline());
  if (peer.in_rotation || !peer.flow->has_unsent()) return;
  peer.in_rotation = true;
  rotation_.push(node);
}

bool LaneEndpoint::send_trains() {
  std::size_t sent = 0;
  for (std::size_t blocked = 0; blocked < rotation_.size() && sent < kSendBytesPerPass;) {
    const int node = rotation_.pop();
    peers_[node].in_rotation = false;
    const std::size_t bytes = peers_[node].flow->send(now_);
    attend(node);
    sent += bytes;
    if (bytes != 0) {
      blocked = 0;
    } else if (peers_[node].in_rotation) {
      ++blocked;
    }
  }
  return sent != 0;
}

void LaneEndpoint::poll_flows() {
  if (now_ < next_poll_) return;
  next_poll_ = kNever;
  Unanswered longest;
  for (int node = 0; node < node_.job.nodes; ++node) {
    Flow* flow = peers_[node].flow.get();
    if (flow == nullptr) continue;
    if (flow->deadline() <= now_) flow->poll(now_);
    next_poll_ = std::min(next_poll_, flow->deadline());
    longest.keep_longer(flow->unanswered(now_));
  }
  status_.longest_wait.set(longest);
}

void LaneEndpoint::estimate_transit() {
  if (!received_) transit_.on_empty_socket();
  if (!transit_.is_due(now_)) return;
  Duration best = Duration::max();
  Duration sum{};
  int paths = 0;
  for (const Peer& peer : peers_) {
    if (!peer.flow || peer.flow->path().least_round_trip() == Duration::max()) continue;
    best = std::min(best, peer.flow->path().least_round_trip());
    sum += peer.flow->path().round_trip();
    ++paths;
  }
  if (paths == 0) best = {};
  shared_.credit.set_in_transit(transit_.estimate(now_, best, sum / std::max(paths, 1)));
}

}  // namespace landfall
