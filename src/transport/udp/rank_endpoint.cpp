#include "transport/udp/rank_endpoint.hpp"

#include "base/assert.hpp"

namespace landfall {
namespace {

/// What one pass sends before it looks at its socket again.
constexpr std::size_t kSendBytesPerPass = 220 << 10;
/// Each grant costs a datagram, and each byte granted may push another out of the cache.
constexpr std::uint64_t kGrantBytes = 256 << 10;
/// Timers this close share one look at all streams.
constexpr Duration kTimerGrain = std::chrono::microseconds(100);
constexpr Duration kLongestHold = std::chrono::seconds(10);

/// The ranks of a node share its link, so together they start as one lane does. The more nodes
/// there are, the more of them are slow to answer.
Bottleneck uplink_of(const Node& node) {
  const std::uint64_t least =
      std::max<std::uint64_t>(CongestionWindow::kLeast / node.ranks.size(), 4 << 10);
  return {least, least, least * std::clamp(node.job.nodes, 16, 48)};
}

/// What is on its way to a rank must fit its socket. What is on its way to a node waits at one
/// link, and must not hold up the answers that show its peers alive. See journal/slow-nodes.md.
std::uint64_t share_of_node(const JobMap& job) {
  return job.socket_bytes / std::clamp(job.ranks / job.nodes, 1, 64);
}
/// What all peers together may send to a rank unasked.
std::uint64_t first_flight_bytes(const JobMap& job) {
  return std::min(job.socket_bytes / 8 * 5, 4 * share_of_node(job));
}
std::uint64_t grant_pool_bytes(const JobMap& job) {
  return std::min(job.socket_bytes / 8 * 3, 2 * share_of_node(job));
}

void remove_from(Queue<Stream*>& queue, bool Stream::*is_in) {
  for (std::size_t left = queue.size(); left > 0; --left) {
    Stream* stream = queue.pop();
    if (stream->*is_in) queue.push(stream);
  }
}

}  // namespace

RankEndpoint::RankEndpoint(const Node& node, int local, const Uplink& uplink, Receiver receiver,
                           std::uint64_t first_number)
    : job_(node.job),
      rank_(node.ranks[local].rank),
      counts_(node.ranks[local].queues->counts),
      queue_meter_(node.status, counts_),
      receiver_(std::move(receiver)),
      egress_(node, rank_, kRankSocket, counts_, uplink),
      ingress_(job_, rank_, kRankSocket, counts_, egress_.probes()),
      links_(egress_, counts_, first_number),
      uplink_(uplink_of(node)),
      parts_{egress_, counts_, uplink_, first_number, job_.small_step()},
      backlog_(2 * job_.socket_bytes),
      transit_(job_.socket_bytes / 2) {}

void RankEndpoint::open(WindowId id, Window& window) {
  const auto [entry, is_new] = windows_.try_emplace(id);
  LANDFALL_ASSERT(is_new);
  OpenWindow& opened = entry->second;
  opened.window = &window;
  backlog_.release(
      id, [&](const Datagram& datagram, Time arrived) { deliver(opened, datagram, arrived); });
}

void RankEndpoint::write(WindowId id, const Write& block) {
  Stream& to = stream(id, windows_.at(id), block.target);
  to.write(block, first_flight_bytes(job_) / block.writers);
  attend(to);
}

void RankEndpoint::assume_open(WindowId id) {
  OpenWindow& open = windows_.at(id);
  open.all_open = true;
  for (auto& [peer, each] : open.streams) {
    each.on_open(now_);
    attend(each);
  }
}

void RankEndpoint::close(WindowId id) {
  for (auto& [peer, each] : windows_.at(id).streams) each.in_rotation = each.in_grant_queue = false;
  remove_from(rotation_, &Stream::in_rotation);
  remove_from(grant_queue_, &Stream::in_grant_queue);
  windows_.erase(id);
  closed_.add(id);
  if (windows_.empty()) next_poll_ = kNever;
}

Stream& RankEndpoint::stream(WindowId id, OpenWindow& open, int peer) {
  if (const auto found = open.streams.find(peer); found != open.streams.end()) return found->second;
  Route& route =
      routes_.try_emplace(job_.places[peer].node, uplink_.window.least(), parts_.ack_delay)
          .first->second;
  Stream& made = open.streams.try_emplace(peer, id, peer, parts_, route).first->second;
  if (open.all_open) made.on_open(now_);
  return made;
}

/// Brings the queues and the timer up to date with a stream that has changed.
void RankEndpoint::attend(Stream& stream) {
  next_poll_ = std::min(next_poll_, stream.deadline());
  if (stream.has_unsent() && !std::exchange(stream.in_rotation, true)) rotation_.push(&stream);
  if (stream.wants_grant() && !std::exchange(stream.in_grant_queue, true))
    grant_queue_.push(&stream);
}

void RankEndpoint::begin(Time now) {
  now_ = now;
  egress_.begin(now);
}

void RankEndpoint::receive(Bytes bytes, Duration waited) {
  received_ = true;
  const std::optional<Datagram> datagram = ingress_.open(bytes);
  if (!datagram) return;
  const Header& header = datagram->header;
  if (header.kind == Kind::block || header.kind == Kind::message || header.kind == Kind::probe)
    queue_meter_.on_arrival(header.node, header.stamp, header.number, header.target, now_ - waited);
  if (header.window == 0) {
    worked_ |= header.kind == Kind::message;
    return links_.receive(*datagram, now_, receiver_);
  }
  const bool is_known = header.kind == Kind::block || header.kind == Kind::ack ||
                        header.kind == Kind::probe || header.kind == Kind::busy;
  if (!is_known) return counts_.rejected.add();
  const auto open = windows_.find(header.window);
  if (open == windows_.end()) return receive_early(*datagram, now_ - waited);
  transit_.on_receive(bytes.size());
  deliver(open->second, *datagram, now_ - waited);
}

/// Or late, for a window that has been closed.
void RankEndpoint::receive_early(const Datagram& datagram, Time arrived) {
  const Header& header = datagram.header;
  if (header.kind != Kind::block && header.kind != Kind::probe) return;
  if (header.kind == Kind::probe && (header.flags & kFullProbe) != 0)
    egress_.send(header.node, {.kind = Kind::busy, .stamp = header.stamp, .window = header.window});
  if (!closed_.contains(header.window)) return backlog_.hold(datagram, arrived);
  if (header.kind == Kind::block) counts_.duplicates.add();
}

void RankEndpoint::deliver(OpenWindow& open, const Datagram& datagram, Time arrived) {
  worked_ |= datagram.header.kind == Kind::block;
  Stream& from = stream(datagram.header.window, open, datagram.header.node);
  from.receive(datagram, arrived, now_, *open.window);
  attend(from);
}

bool RankEndpoint::finish() {
  estimate_transit();
  grant();
  const bool sent = send_trains();
  poll_streams();
  links_.poll(now_, false);
  received_ = false;
  return std::exchange(worked_, false) || sent;
}

void RankEndpoint::grant() {
  const std::uint64_t pool = grant_pool_bytes(job_) + in_transit_;
  const std::uint64_t bytes = std::min(kGrantBytes, pool / 2);
  while (!grant_queue_.empty() && parts_.promised + bytes <= pool) {
    Stream& needy = *grant_queue_.pop();
    needy.in_grant_queue = false;
    // One peer gets no more than stays free. It queues again when its data arrives.
    if (!needy.wants_grant() || parts_.promised + needy.promised() > pool) continue;
    needy.grant(bytes, now_);
    attend(needy);
  }
}

bool RankEndpoint::send_trains() {
  std::size_t sent = 0;
  for (std::size_t blocked = 0; blocked < rotation_.size() && sent < kSendBytesPerPass;) {
    Stream& next = *rotation_.pop();
    next.in_rotation = false;
    const std::size_t bytes = next.send(now_);
    attend(next);
    sent += bytes;
    blocked = bytes != 0 ? 0 : blocked + (next.in_rotation ? 1 : 0);
  }
  return sent != 0;
}

void RankEndpoint::poll_streams() {
  if (now_ < next_poll_) return;
  next_poll_ = kNever;
  for (auto& [id, open] : windows_) {
    for (auto& [peer, each] : open.streams) {
      if (each.deadline() <= now_) each.poll(now_);
      next_poll_ = std::min(next_poll_, each.deadline());
    }
  }
  next_poll_ = std::max(next_poll_, now_ + kTimerGrain);
}

void RankEndpoint::estimate_transit() {
  if (!received_) transit_.on_empty_socket();
  if (!transit_.is_due(now_)) return;
  const Duration best =
      parts_.least_round_trip == Duration::max() ? Duration{} : parts_.least_round_trip;
  in_transit_ = transit_.estimate(now_, best, best);
  backlog_.drop_older_than(now_ - kLongestHold);
}

PathSilence RankEndpoint::longest_silence() const {
  PathSilence longest = links_.longest_silence(now_);
  for (const auto& [id, open] : windows_) {
    for (const auto& [peer, each] : open.streams) longest.keep_longer(each.silence(now_), peer);
  }
  return longest;
}

}  // namespace landfall
