#include "transport/udp/lane.hpp"

#include <utility>

namespace landfall {
namespace {

/// What one pass sends, and copies within the node, before it looks at its socket again.
constexpr std::size_t kSendBytesPerPass = 220 << 10;
constexpr std::size_t kCopyBytesPerPass = 64 << 10;
/// Copies fill the gaps that the network leaves.
constexpr std::size_t kCopyBytesPerBusyPass = 8 << 10;

}  // namespace

Lane::Lane(const Node& node, int index, const Uplink& uplink, const LaneConfig& config)
    : node_(node),
      index_(index),
      status_(node.status.threads[index]),
      egress_(node, index, uplink),
      ingress_(node.job, node.index, index, status_.counts, egress_.probes()),
      origin_(node, index, *this),
      landing_(node, *this),
      credit_(config.buffer_bytes, node.job.nodes),
      transit_(config.buffer_bytes),
      parts_{egress_, origin_, landing_, credit_, congestion_, status_.counts, config.first_number},
      peers_(node.job.nodes) {}

void Lane::begin(Time now) {
  now_ = now;
  if (!halted_ && node_.status.halt.load() != 0) {
    halted_ = true;
    status_.halted.store(1);
    node_.waker.wake_thread(kControl);
  }
  if (halted_) return;
  status_.ran_at.store(now, std::memory_order_relaxed);
  egress_.begin(now);
}

void Lane::receive(Bytes bytes) {
  if (halted_) return;
  received_ = true;
  const std::optional<Datagram> datagram = ingress_.open(bytes);
  if (!datagram) return;
  transit_.on_receive(bytes.size());
  flow(datagram->header.node).receive(*datagram, now_);
  attend(datagram->header.node);
}

bool Lane::finish() {
  if (halted_) return false;
  bool has_work = origin_.collect();
  landing_.publish();  // Every acknowledgment below vouches for bytes that are visible.

  estimate_transit();
  for (int node = credit_.grant(); node >= 0; node = credit_.grant()) {
    flow(node).on_grant(now_);
    attend(node);
  }
  const bool is_busy = send_trains() || received_;
  received_ = false;
  has_work |= copy_within_node(is_busy ? kCopyBytesPerBusyPass : kCopyBytesPerPass);
  poll_flows();
  origin_.publish();
  return has_work || is_busy;
}

void Lane::carry(int node, const Put& put) {
  if (node == node_.index) return local_puts_.push(put);
  flow(node).enqueue(put);
  attend(node);
}

Flow& Lane::flow(int node) {
  std::unique_ptr<Flow>& flow = peers_[node].flow;
  if (!flow) flow = std::make_unique<Flow>(node, parts_);
  return *flow;
}

/// Brings the rotation and the timer up to date with a flow that has changed.
void Lane::attend(int node) {
  Peer& peer = peers_[node];
  next_poll_ = std::min(next_poll_, peer.flow->deadline());
  if (peer.in_rotation || !peer.flow->has_unsent()) return;
  peer.in_rotation = true;
  rotation_.push(node);
}

bool Lane::send_trains() {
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

bool Lane::copy_within_node(std::size_t most) {
  std::size_t copied = 0;
  while (!local_puts_.empty() && copied < most) {
    const Put piece = local_puts_.take_piece(most);
    Header header = piece.header();
    header.node = static_cast<std::uint16_t>(node_.index);
    copied += piece.bytes + kCostPerPut;
    const bool landed = piece.kind == Kind::reply ? origin_.on_reply({header, piece.payload()})
                                                  : landing_.apply(header, piece.payload());
    if (!landed) {
      status_.counts.rejected.add();
      continue;
    }
    landing_.publish();
    origin_.on_done(piece.owner, piece.bytes);
  }
  return copied != 0;
}

void Lane::poll_flows() {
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

void Lane::estimate_transit() {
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
  credit_.set_in_transit(transit_.estimate(now_, best, sum / std::max(paths, 1)));
}

}  // namespace landfall
