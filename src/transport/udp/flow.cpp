#include "transport/udp/flow.hpp"

#include <functional>

namespace landfall {
namespace {

/// How long an acknowledgment waits for more to say, or for a train that goes its way.
constexpr Duration kAckDelay = std::chrono::microseconds(700);
/// So little that it need not wait for the congestion window.
constexpr std::uint64_t kTrickle = 16 << 10;
/// What one request reads: two datagrams on loopback, and a small part of any window.
constexpr std::uint64_t kMostPerGet = 16 << 10;
/// Flags, signals and requests. A train has one segment size, so each of them would end it.
constexpr std::size_t kSmallPayload = 256;
/// Their small pieces share one more train. See journal/full-pipeline.md.
constexpr int kTrainsPerTurn = 3;

std::uint64_t cost_of(const Piece& piece) {
  return cost_of(piece.kind, piece.payload().size(), (piece.flags & kEndsPut) != 0);
}

std::uint64_t cost_of(const Access& access) {
  if (access.opcode == Opcode::write) return cost_of(Kind::put, access.local.size(), true);
  return divide_up(access.local.size(), kMostPerGet) * cost_of(Kind::get, sizeof(Operands), true);
}

/// The next piece of `access`, and how much of `local` that stands for.
std::pair<Piece, std::uint64_t> cut_piece(const OpenAccess& access, std::size_t max_payload) {
  Piece piece{.region = access.region, .id = access.id, .offset = access.offset + access.started};
  if (access.order != Order::any) piece.flags |= kOrdered;
  std::uint64_t bytes = access.unstarted();
  if (access.opcode == Opcode::write) {
    bytes = std::min<std::uint64_t>(bytes, piece_size(access.local.size(), max_payload));
    piece.data = access.local.subspan(access.started, bytes);
    if (bytes != access.unstarted()) piece.flags &= ~kEndsPut;
    if (access.is_bulk) piece.flags |= kBulk;
  } else if (access.opcode == Opcode::read) {
    bytes = std::min(bytes, kMostPerGet);
    piece.kind = Kind::get;
    piece.operands = {.operand = access.started, .bytes = static_cast<std::uint32_t>(bytes)};
  } else {
    piece.kind = Kind::atomic;
    piece.operands = access.operands;
  }
  return {piece, bytes};
}

bool must_follow(const Piece& piece, const Piece& earlier) {
  return (piece.flags & kOrdered) != 0 && piece.region == earlier.region &&
         piece.id.sender == earlier.id.sender;
}

}  // namespace

Flow::Flow(int node, FlowContext& shared)
    : shared_(shared),
      channel_(node, shared.first_number, kAckDelay, shared.counts, &shared.egress.pacer()),
      queue_(shared.accesses),
      standing_(shared.credit.standing()) {}

void Flow::enqueue(const Access& access) {
  queued_ += cost_of(access);
  queue_.push(access);
}

void Flow::receive(const Datagram& datagram, Time now) {
  const Header& header = datagram.header;
  const int node = channel_.node();
  if (header.kind == Kind::ack) return receive_ack(datagram, now);
  if (header.kind == Kind::probe) {
    shared_.credit.on_demand(node, header.offset);
    return channel_.answer(header, now);
  }
  channel_.receive(header, now, [&] { return deliver(datagram); });
  release_held();
  // The sender has run dry or is about to, so waiting would gain nothing.
  if (shared_.credit.has_all(node) || (peer_is_starving() && standing_ >= kTrainBytes)) {
    channel_.ack_by(now);
  }
}

void Flow::receive_ack(const Datagram& ack, Time now) {
  const bool valid = channel_.outbox.acknowledge(ack, now, [&](const Piece& piece) {
    in_flight_ -= cost_of(piece);
    for (CongestionWindow* window : windows()) window->on_done(cost_of(piece));
    // What asks for a reply is finished by that.
    if (piece.kind == Kind::reply || piece.reply_bytes() != 0) return;
    OpenAccess& access = shared_.accesses[piece.id];
    shared_.accesses.finish(access, piece.kind == Kind::put ? piece.data.size() : access.started);
  });
  if (!valid) return shared_.counts.rejected.add();
  for (CongestionWindow* window : windows()) window->on_queueing(path().queueing());
  if (ack.header.offset > granted_) channel_.outbox.path().on_progress(now);
  granted_ = std::max(granted_, ack.header.offset);
  standing_ = ack.header.window;
  if (channel_.outbox.empty() && queue_.empty()) set_waiting(false, now);
}

/// False unless an access waits for it.
bool Flow::receive_reply(const Datagram& reply) {
  OpenAccess* access = shared_.accesses.find(std::bit_cast<AccessId>(reply.header.source));
  if (access == nullptr || access->node != channel_.node()) return false;
  if (access->opcode != Opcode::read && access->operands.fetches == 0) return false;
  const std::size_t bytes = reply.payload.size();
  if (bytes == 0 || !fits(access->finished, bytes, access->started)) return false;
  if (!fits(reply.header.offset, bytes, access->started)) return false;

  std::memcpy(&access->local[reply.header.offset], reply.payload.data(), bytes);
  awaited_ -= bytes;
  shared_.credit.on_reply(channel_.node(), bytes);
  for (CongestionWindow* window : windows()) window->on_done(bytes);
  if (shared_.accesses.finish(*access, bytes) && access->opcode == Opcode::read) {
    queue_.on_read(*access);
  }
  return true;
}

bool Flow::deliver(const Datagram& datagram) {
  const Header& header = datagram.header;
  if (header.kind == Kind::reply) {
    if (!receive_reply(datagram)) return false;
  } else if (!is_valid(datagram)) {
    return false;
  } else if ((header.flags & kOrdered) != 0 && header.number != channel_.inbox.next()) {
    held_[header.number] = {header, {datagram.payload.begin(), datagram.payload.end()}};
  } else {
    serve(datagram);
  }
  shared_.credit.on_short_demand(channel_.node(), header.demand);
  return true;
}

bool Flow::is_valid(const Datagram& request) const {
  const Header& header = request.header;
  Bytes payload = request.payload;
  if (header.kind == Kind::put) {
    return !payload.empty() &&
           shared_.regions.contains(header.target, header.offset, payload.size());
  }
  const std::optional<Operands> operands = take<Operands>(payload);
  if (!operands || !payload.empty()) return false;
  const std::uint32_t bytes = operands->bytes;
  if (!shared_.regions.contains(header.target, header.offset, bytes)) return false;
  if (header.kind == Kind::get) return bytes != 0 && bytes <= kMostPerGet;
  return header.kind == Kind::atomic && (bytes == 4 || bytes == 8) && header.offset % bytes == 0 &&
         operands->operation <= Atomic::compare_swap;
}

void Flow::serve(const Datagram& request) {
  const Header& header = request.header;
  Regions& regions = shared_.regions;
  Bytes payload = request.payload;
  shared_.credit.on_receive(channel_.node(),
                            cost_of(header.kind, payload.size(), (header.flags & kEndsPut) != 0));
  if (header.kind == Kind::put) {
    return regions.write(header.target, header.offset, payload, (header.flags & kBulk) != 0);
  }

  const Operands operands = take<Operands>(payload).value();
  Piece reply{.kind = Kind::reply, .id = std::bit_cast<AccessId>(header.source)};
  if (header.kind == Kind::atomic) {
    reply.operands.operand = regions.atomic(header.target, header.offset, operands);
    if (operands.fetches != 0) replies_.push(reply);
    return;
  }
  const Bytes all = regions.read(header.target, header.offset, operands.bytes);
  const std::uint64_t size = piece_size(all.size(), shared_.egress.max_payload(channel_.node()));
  for (std::uint64_t at = 0; at < all.size(); at += size) {
    reply.offset = operands.operand + at;
    reply.data = all.subspan(at, std::min(size, all.size() - at));
    replies_.push(reply);
  }
}

void Flow::release_held() {
  while (!held_.empty() && held_.begin()->first < channel_.inbox.next()) {
    serve({held_.begin()->second.header, held_.begin()->second.payload});
    held_.erase(held_.begin());
  }
}

void Flow::on_grant(Time now) { channel_.ack_by(peer_is_starving() ? now : now + kAckDelay); }

/// Whether our last acknowledgment leaves it less than a train.
bool Flow::peer_is_starving() const {
  return shared_.credit.received(channel_.node()) + kTrainBytes > peer_may_send_;
}

std::size_t Flow::send(Time now) {
  std::size_t sent = 0;
  channel_.outbox.resend(now, [&](std::uint64_t number, const Piece& piece) {
    shared_.counts.resent.add();
    for (CongestionWindow* window : windows()) window->on_loss(cost_of(piece));
    sent += emit(number, piece, now);
  });
  while (!replies_.empty() && channel_.outbox.room() != 0 && sent < kTrainBytes &&
         shared_.egress.pacer().admits(now)) {
    const Piece piece = replies_.pop();
    launch(piece, now);
    sent += sizeof(Header) + piece.payload().size();
  }
  for (int train = 0; train < kTrainsPerTurn && may_start_train(); ++train) {
    const std::size_t bytes = send_train(now);
    if (bytes == 0) break;
    sent += bytes;
  }
  launch_small_pieces(now);
  channel_.outbox.path().set_backlogged(!queue_.empty());
  if (sent != 0) send_owed_ack();
  return sent;
}

/// Sets the small pieces aside, so that the large ones stay in one train and the small in another.
std::size_t Flow::send_train(Time now) {
  std::vector<Piece>& small = shared_.small_pieces;
  std::size_t sent = 0;
  std::size_t large_bytes = 0;
  for (std::size_t count = 1; count < kTrainDatagrams; ++count) {
    const OpenAccess* access = queue_.front();
    if (access == nullptr || channel_.outbox.room() <= small.size()) break;
    const auto [piece, bytes] = cut_piece(*access, shared_.egress.max_payload(channel_.node()));
    const std::size_t size = sizeof(Header) + piece.payload().size();
    // The pacer sees a piece only when it is launched.
    const bool is_small =
        piece.payload().size() <= kSmallPayload && shared_.egress.pacer().rate() == 0;
    if (!is_small && large_bytes != 0 && large_bytes + size > kTrainBytes) break;
    if (!pay_for(piece, now)) break;
    queue_.advance(bytes);
    sent += size;
    if (is_small) {
      small.push_back(piece);
      continue;
    }
    if (std::ranges::any_of(small, std::bind_front(must_follow, piece))) launch_small_pieces(now);
    launch(piece, now);
    large_bytes += size;
  }
  return sent;
}

void Flow::launch_small_pieces(Time now) {
  for (const Piece& piece : shared_.small_pieces) launch(piece, now);
  shared_.small_pieces.clear();
}

bool Flow::may_start_train() {
  if (queue_.empty()) return false;
  const std::uint64_t outstanding = in_flight_ + awaited_;
  const bool is_trickle = outstanding + queued_ <= kTrickle;
  if (!is_trickle && !(shared_.congestion.admits(outstanding) && congestion_.admits(0))) {
    return false;
  }
  // With data in flight more credit is on its way, and a short train costs as much as a long one.
  return in_flight_ == 0 || has_credit(std::min<std::uint64_t>(queued_, kTrainBytes * 3 / 4));
}

/// False if the piece must wait for the pacer, for credit, or for room for its reply.
bool Flow::pay_for(const Piece& piece, Time now) {
  const std::uint64_t cost = cost_of(piece);
  if (!shared_.egress.pacer().admits(now)) return false;
  if (spent_ >= granted_ && in_flight_ + cost > standing_) {
    ask_for_credit(cost, now);
    return false;
  }
  const std::uint64_t reply = piece.reply_bytes();
  if (reply != 0) {
    // One train of requests can ask for many of replies.
    if (awaited_ >= kTrickle && !congestion_.admits(0)) return false;
    if (!shared_.credit.expect_reply(channel_.node(), reply)) return false;
  }
  queued_ -= cost;
  spent_ += cost;
  in_flight_ += cost;
  awaited_ += reply;
  for (CongestionWindow* window : windows()) window->on_send(cost + reply);
  return true;
}

void Flow::ask_for_credit(std::uint64_t cost, Time now) {
  set_waiting(true, now);
  if (announced_ >= spent_ + cost) return;
  channel_.outbox.path().on_send(now);
  channel_.send_probe(shared_.egress, Path::Probe::small, 0, now, announce());
}

bool Flow::has_credit(std::uint64_t cost) const {
  return spent_ + cost <= granted_ || in_flight_ + cost <= standing_;
}

void Flow::launch(const Piece& piece, Time now) {
  set_waiting(true, now);
  largest_piece_ = std::max(largest_piece_, piece.payload().size());
  emit(channel_.outbox.add(piece, (piece.flags & kOrdered) != 0, now), piece, now);
}

std::size_t Flow::emit(std::uint64_t number, const Piece& piece, Time now) {
  Header header = piece.header();
  header.number = number;
  header.stamp = stamp_of(now);
  header.demand = static_cast<std::uint32_t>(announce());
  // A get reads memory that others may be changing, and the checksum must match what is sent.
  const Bytes payload = piece.payload();
  shared_.egress.send(channel_.node(), header,
                      piece.kind == Kind::put ? payload : shared_.egress.keep(payload));
  return sizeof header + payload.size();
}

/// The credit to ask for, in total. The peer sets aside what it grants, so this looks ahead only
/// as far as keeps the grants coming.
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
  const Path::Probe probe = waiting_ ? channel_.take_probe(shared_.egress, now) : Path::Probe::none;
  if (probe != Path::Probe::none)
    channel_.send_probe(shared_.egress, probe, largest_piece_, now, announce());
}

void Flow::send_owed_ack() {
  if (channel_.ack_due() == kNever) return;
  const Credit& credit = shared_.credit;
  const int node = channel_.node();
  peer_may_send_ = std::max(credit.granted(node), credit.received(node) + credit.standing());
  channel_.send_ack(shared_.egress, {.offset = credit.granted(node), .window = credit.standing()});
}

}  // namespace landfall
