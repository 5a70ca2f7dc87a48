#include "transport/udp/flow.hpp"

namespace landfall {
namespace {

/// How long an acknowledgment waits for more to say, or for a train that goes its way.
constexpr Duration kAckDelay = std::chrono::microseconds(700);
/// So little that it need not wait for the congestion window.
constexpr std::uint64_t kTrickle = 16 << 10;

std::uint64_t cost_of(const Put& put) {
  return cost_of(put.kind, put.bytes, (put.flags & kEndsPut) != 0);
}

}  // namespace

Flow::Flow(int node, const LaneParts& lane)
    : lane_(lane),
      channel_(node, lane.first_number, kAckDelay, lane.counts, &lane.egress.pacer()),
      standing_(lane.credit.standing()) {}

void Flow::enqueue(Put put) {
  put.piece_bytes = piece_size(put.bytes, lane_.egress.max_payload(channel_.node()));
  queued_ += cost_of(put);
  (put.kind == Kind::reply ? replies_ : puts_).push(put);
}

void Flow::receive(const Datagram& datagram, Time now) {
  const Header& header = datagram.header;
  const int node = channel_.node();
  if (header.kind == Kind::ack) return receive_ack(datagram, now);
  if (header.kind == Kind::probe) {
    lane_.credit.on_demand(node, header.offset);
    return channel_.answer(header, now);
  }
  channel_.receive(header, now, [&] { return deliver(datagram); });
  release_held();
  // The sender has run dry or is about to, so waiting would gain nothing.
  if (lane_.credit.has_all(node) || (peer_is_starving() && standing_ >= kTrainBytes)) {
    channel_.ack_by(now);
  }
}

void Flow::receive_ack(const Datagram& ack, Time now) {
  const bool valid = channel_.outbox.acknowledge(ack, now, [&](const Put& piece) {
    in_flight_ -= cost_of(piece);
    for (CongestionWindow* window : windows()) window->on_done(cost_of(piece));
    lane_.origin.on_done(piece.owner, piece.bytes);
  });
  if (!valid) return lane_.counts.rejected.add();
  for (CongestionWindow* window : windows()) window->on_queueing(path().queueing());
  if (ack.header.offset > granted_) channel_.outbox.path().on_progress(now);
  granted_ = std::max(granted_, ack.header.offset);
  standing_ = ack.header.window;
  if (channel_.outbox.empty() && puts_.empty()) set_waiting(false, now);
}

bool Flow::deliver(const Datagram& datagram) {
  const Header& header = datagram.header;
  if ((header.flags & kOrdered) != 0 && header.number != channel_.inbox.next()) {
    if (!lane_.landing.is_valid(header, datagram.payload)) return false;
    held_[header.number] = {header, {datagram.payload.begin(), datagram.payload.end()}};
  } else if (!apply(header, datagram.payload)) {
    return false;
  }
  lane_.credit.on_short_demand(channel_.node(), header.demand);
  return true;
}

bool Flow::apply(const Header& header, Bytes payload) {
  if (header.kind == Kind::reply) {
    if (!lane_.origin.on_reply({header, payload})) return false;
    lane_.credit.on_reply(channel_.node(), payload.size());
    return true;
  }
  if (!lane_.landing.apply(header, payload)) return false;
  lane_.credit.on_receive(channel_.node(),
                          cost_of(header.kind, payload.size(), (header.flags & kEndsPut) != 0));
  return true;
}

void Flow::release_held() {
  while (!held_.empty() && held_.begin()->first < channel_.inbox.next()) {
    apply(held_.begin()->second.header, held_.begin()->second.payload);
    held_.erase(held_.begin());
  }
}

void Flow::on_grant(Time now) { channel_.ack_by(peer_is_starving() ? now : now + kAckDelay); }

/// Whether our last acknowledgment leaves it less than a train.
bool Flow::peer_is_starving() const {
  return lane_.credit.received(channel_.node()) + kTrainBytes > peer_may_send_;
}

std::size_t Flow::send(Time now) {
  std::size_t sent = 0;
  channel_.outbox.resend(now, [&](std::uint64_t number, const Put& piece) {
    lane_.counts.resent.add();
    for (CongestionWindow* window : windows()) window->on_loss(cost_of(piece));
    sent += emit(number, piece, now);
  });
  while (!replies_.empty() && channel_.outbox.room() != 0 && sent < kTrainBytes &&
         lane_.egress.pacer().admits(now)) {
    const Put piece = replies_.front().cut(replies_.front().piece_bytes);
    if (replies_.front().bytes == 0) replies_.pop();
    launch(piece, now);
    sent += sizeof(Header) + piece.bytes;
  }
  sent += send_train(now);
  channel_.outbox.path().set_backlogged(!puts_.empty());
  if (sent != 0) send_owed_ack();
  return sent;
}

std::size_t Flow::send_train(Time now) {
  if (!may_start_train()) return 0;
  std::size_t sent = 0;
  for (std::size_t count = 0; !puts_.empty() && channel_.outbox.room() != 0; ++count) {
    Put rest = puts_.front();
    const Put piece = rest.cut(rest.piece_bytes);
    const std::size_t segment = sizeof(Header) + piece.piece_bytes;
    if (count + 1 == kTrainDatagrams || (count != 0 && sent + segment > kTrainBytes)) break;
    if (!pay_for(piece, now)) break;
    puts_.front() = rest;
    if (rest.bytes == 0) puts_.pop();
    launch(piece, now);
    sent += segment;
  }
  return sent;
}

bool Flow::may_start_train() {
  if (puts_.empty()) return false;
  const bool is_trickle = in_flight_ + queued_ <= kTrickle;
  if (!is_trickle && !(lane_.congestion.admits(in_flight_) && congestion_.admits(0))) return false;
  // With data in flight more credit is on its way, and a short train costs as much as a long one.
  return in_flight_ == 0 || has_credit(std::min<std::uint64_t>(queued_, kTrainBytes * 3 / 4));
}

/// False if the piece must wait for the pacer, for credit, or for room for its reply.
bool Flow::pay_for(const Put& piece, Time now) {
  const std::uint64_t cost = cost_of(piece);
  if (!lane_.egress.pacer().admits(now)) return false;
  if (spent_ >= granted_ && in_flight_ + cost > standing_) {
    ask_for_credit(cost, now);
    return false;
  }
  if (piece.reply_bytes != 0 && !lane_.credit.expect_reply(channel_.node(), piece.reply_bytes))
    return false;
  queued_ -= cost;
  spent_ += cost;
  in_flight_ += cost;
  for (CongestionWindow* window : windows()) window->on_send(cost);
  return true;
}

void Flow::ask_for_credit(std::uint64_t cost, Time now) {
  set_waiting(true, now);
  if (announced_ >= spent_ + cost) return;
  channel_.outbox.path().on_send(now);
  channel_.send_probe(lane_.egress, Path::Probe::small, 0, now, announce());
}

bool Flow::has_credit(std::uint64_t cost) const {
  return spent_ + cost <= granted_ || in_flight_ + cost <= standing_;
}

void Flow::launch(const Put& piece, Time now) {
  set_waiting(true, now);
  largest_piece_ = std::max<std::size_t>(largest_piece_, piece.piece_bytes);
  emit(channel_.outbox.add(piece, (piece.flags & kOrdered) != 0, now), piece, now);
}

std::size_t Flow::emit(std::uint64_t number, const Put& piece, Time now) {
  Header header = piece.header();
  header.number = number;
  header.stamp = stamp_of(now);
  header.demand = static_cast<std::uint32_t>(announce());
  // A get reads memory that others may be changing, and the checksum must match what is sent.
  const bool may_change = piece.kind == Kind::reply;
  lane_.egress.send(channel_.node(), header,
                    may_change ? lane_.egress.keep(piece.payload()) : piece.payload());
  return sizeof header + piece.bytes;
}

/// The credit to ask for, in total. It looks ahead only as far as keeps the grants coming.
std::uint64_t Flow::announce() {
  const bool needs_grants = in_flight_ + kTrainBytes > standing_;
  const std::uint64_t ahead =
      needs_grants ? in_flight_ + 4 * kTrainBytes : kTrainBytes + kCostPerPut;
  return announced_ = std::max(announced_, spent_ + std::min(queued_, ahead));
}

void Flow::set_waiting(bool waiting, Time now) {
  if (waiting && !waiting_) channel_.outbox.path().begin_waiting(now);
  waiting_ = waiting;
}

Time Flow::deadline() const {
  return std::min(channel_.ack_due(), waiting_ ? path().deadline() : kNever);
}

void Flow::poll(Time now) {
  if (channel_.ack_due() <= now) send_owed_ack();
  const Path::Probe probe = waiting_ ? channel_.take_probe(lane_.egress, now) : Path::Probe::none;
  if (probe != Path::Probe::none)
    channel_.send_probe(lane_.egress, probe, largest_piece_, now, announce());
}

void Flow::send_owed_ack() {
  if (channel_.ack_due() == kNever) return;
  const Credit& credit = lane_.credit;
  const int node = channel_.node();
  peer_may_send_ = std::max(credit.granted(node), credit.received(node) + credit.standing());
  const Header ack{.offset = credit.granted(node), .window = credit.standing()};
  channel_.send_ack(lane_.egress, ack);
}

}  // namespace landfall
