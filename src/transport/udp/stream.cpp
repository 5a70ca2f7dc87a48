#include "transport/udp/stream.hpp"

#include "base/assert.hpp"
#include "transport/udp/credit.hpp"

namespace landfall {
namespace {

/// A gap may be only reordering, which is over by then.
constexpr Duration kGapAckDelay = std::chrono::microseconds(700);
/// The unit in which an acknowledgment says how long it was held.
constexpr Duration kHoldUnit = std::chrono::microseconds(32);
constexpr std::uint64_t kLongestBurst = 3 * kTrainBytes;
/// A datagram carries the low 32 bits of the demand, so that cannot leap further.
constexpr std::uint64_t kFurthestDemand = 1 << 30;

}  // namespace

Route::Route(std::uint64_t least_window, Duration ack_delay)
    : path(ack_delay + ack_delay / 2),
      bottleneck(least_window, CongestionWindow::kLeast, 16 * least_window) {
  // A target that has no core answers late to the very end, so nothing is probed early.
  path.set_backlogged(true);
}

Stream::Piece Stream::Piece::front() const {
  return bytes.size() <= most ? *this : Piece{bytes.first(most), offset, source, most, false};
}

std::uint64_t Stream::Piece::cost() const { return cost_of(Kind::block, bytes.size(), ends_block); }

Stream::Stream(WindowId id, int peer, StreamParts& parts, Route& route)
    : id_(id),
      parts_(parts),
      route_(route),
      channel_(peer, parts.first_number, parts.ack_delay, parts.counts, &parts.egress.pacer()) {
  path() = route.path;
}

Stream::~Stream() {
  route_.path = path();
  parts_.promised -= promised();
  on_arrival(last_burst_);
}

void Stream::write(const Write& block, std::uint64_t first_flight) {
  LANDFALL_ASSERT(!block.bytes.empty());
  blocks_.push({block.bytes, 0, block.source,
                piece_size(block.bytes.size(), parts_.egress.max_payload(peer()))});
  total_ += blocks_.back().cost();
  first_flight_ = std::max(first_flight_, first_flight);
}

void Stream::on_open(Time now) {
  if (std::exchange(peer_is_open_, true)) return;
  update_waiting(now);
}

void Stream::receive(const Datagram& datagram, Time arrived, Time now, Window& window) {
  const Header& header = datagram.header;
  if (header.kind == Kind::busy) {
    // A late copy says nothing about the path now.
    const Time echo = now - std::chrono::microseconds(stamp_of(now) - header.stamp);
    if (echo > newest_busy_ + std::chrono::microseconds(1)) path().on_life(now);
    newest_busy_ = std::max(newest_busy_, echo);
    return;
  }
  on_open(now);
  if (header.kind == Kind::ack) {
    receive_ack(datagram, arrived, now);
  } else {
    const std::uint32_t newest = channel_.inbox.newest_stamp();
    if (header.kind == Kind::probe) {
      wanted_ = std::max(wanted_, header.offset);
      channel_.answer(header, now);
    } else {
      receive_block(datagram, now, window);
    }
    if (channel_.inbox.newest_stamp() != newest) newest_arrival_ = arrived;
  }
  update_waiting(now);
}

void Stream::receive_block(const Datagram& block, Time now, Window& window) {
  const Header& header = block.header;
  channel_.receive(header, now, [&] {
    if (block.payload.empty() || !window.place(header.source, header.offset, block.payload))
      return false;
    parts_.promised -= promised();
    received_ += cost_of(Kind::block, block.payload.size(), (header.flags & kEndsPut) != 0);
    parts_.promised += promised();

    const auto growth = static_cast<std::int32_t>(header.demand - wanted_);
    if ((header.flags & kWantsCredit) != 0 && growth > 0) wanted_ += growth;
    if ((header.flags & kAckNow) != 0) channel_.ack_by(now);
    // If a grant is all that we wait for, this is its answer.
    if (channel_.outbox.empty() && !is_requesting()) path().begin_waiting(now);
    return true;
  });
  if (channel_.inbox.has_gap()) channel_.ack_by(now + kGapAckDelay);
}

void Stream::receive_ack(const Datagram& ack, Time arrived, Time now) {
  const Header& header = ack.header;
  // Time in either end's socket is no sign of congestion: a rank may be late, or have no core.
  const Time echo = now - std::chrono::microseconds(stamp_of(now) - header.stamp);
  if (header.target != UINT16_MAX) {
    const Duration round_trip = std::max(arrived - echo - header.target * kHoldUnit, Duration{});
    route_.least_round_trip = std::min(route_.least_round_trip, round_trip);
    parts_.least_round_trip = std::min(parts_.least_round_trip, round_trip);
    // A route's own best may have been measured behind the uplink's queue.
    parts_.uplink.window.on_queueing(round_trip - parts_.least_round_trip);
    route_.bottleneck.window.on_queueing(round_trip - route_.least_round_trip);
  }
  if (!channel_.outbox.acknowledge(ack, now, [&](const Piece& piece) { on_arrival(piece.burst); }))
    return parts_.counts.rejected.add();

  if (header.offset < credit_) return;
  if (header.offset > std::exchange(credit_, header.offset)) path().on_progress(now);
  const auto growth = static_cast<std::int32_t>(header.demand - peer_knows_);
  if (growth > 0) peer_knows_ += growth;
}

void Stream::on_arrival(std::uint64_t burst) {
  for (Bottleneck* each : bottlenecks()) each->on_arrival(burst);
}

void Stream::grant(std::uint64_t bytes, Time now) {
  parts_.promised -= promised();
  granted_ = std::min(wanted_, std::max(granted_, received_) + bytes);
  parts_.promised += promised();
  channel_.ack_by(now);
  update_waiting(now);
}

/// A grant may be overdrawn by part of a datagram. The first flight may not, as all peers have one.
bool Stream::has_credit() const {
  if (blocks_.empty() || channel_.outbox.room() == 0) return false;
  return spent_ < credit_ || spent_ + blocks_.front().front().cost() <= first_flight_;
}

std::size_t Stream::send(Time now) {
  std::size_t sent = 0;
  channel_.outbox.resend(now, [&](std::uint64_t number, const Piece& piece) {
    parts_.counts.resent.add();
    for (Bottleneck* each : bottlenecks()) each->window.on_loss(piece.cost());
    emit(number, piece, kAckNow, now);
    sent += sizeof(Header) + piece.bytes.size();
  });
  sent += send_burst(now);
  if (owes_request()) {
    path().on_send(now);
    send_probe(Path::Probe::small, now);
    sent += sizeof(Header);
  }
  if (sent != 0) send_owed_ack(now);
  update_waiting(now);
  return sent;
}

/// One train, or all that is left if that is little more, so that it takes one acknowledgment.
std::size_t Stream::send_burst(Time now) {
  Pacer& pacer = parts_.egress.pacer();
  if (!has_credit() || !pacer.admits(now)) return 0;
  const std::size_t datagram = sizeof(Header) + blocks_.front().most;
  std::uint64_t longest = total_ - spent_ <= kLongestBurst
                              ? kLongestBurst
                              : std::min<std::uint64_t>(kTrainBytes, kTrainDatagrams * datagram);
  for (Bottleneck* each : bottlenecks()) {
    if (!each->admits(peer_is_open_)) return 0;
    longest = std::min(longest, each->window.size() / 2);
  }
  last_burst_ = ++parts_.bursts;
  const std::uint64_t spent_before = spent_;
  for (std::size_t sent = 0;;) {
    const Piece piece = take_piece();
    const std::uint64_t number = channel_.outbox.add(piece, false, now);
    sent += sizeof(Header) + piece.most;
    if (has_credit() && pacer.admits(now) &&
        sent + sizeof(Header) + blocks_.front().most <= longest) {
      emit(number, piece, 0, now);
      continue;
    }
    bool wants_ack = false;
    for (Bottleneck* each : bottlenecks())
      wants_ack |= each->on_send(last_burst_, spent_ - spent_before, peer_is_open_);
    emit(number, piece, wants_ack ? kAckNow : 0, now);
    return sent;
  }
}

Stream::Piece Stream::take_piece() {
  Piece& block = blocks_.front();
  const std::size_t fitting = parts_.egress.max_payload(peer());  // The path may have shrunk.
  if (block.most > fitting) block.most = piece_size(block.bytes.size(), fitting);
  Piece piece = block.front();
  piece.burst = last_burst_;
  block.bytes = block.bytes.subspan(piece.bytes.size());
  block.offset += piece.bytes.size();
  if (piece.ends_block) blocks_.pop();
  spent_ += piece.cost();
  largest_piece_ = std::max<std::size_t>(largest_piece_, piece.most);
  return piece;
}

void Stream::emit(std::uint64_t number, const Piece& piece, std::uint8_t flags, Time now) {
  const std::uint64_t demand = announce();
  if (demand != 0) flags |= kWantsCredit;
  if (piece.ends_block) flags |= kEndsPut;
  parts_.egress.send(peer(),
                     {.kind = Kind::block,
                      .flags = flags,
                      .number = number,
                      .stamp = stamp_of(now),
                      .target = parts_.egress.wall_stamp(now),
                      .offset = piece.offset,
                      .window = id_,
                      .source = piece.source,
                      .demand = static_cast<std::uint32_t>(demand)},
                     piece.bytes);
}

/// The credit to ask for, in total, or 0 if there is enough.
std::uint64_t Stream::announce() {
  if (total_ <= std::max(first_flight_, credit_)) return 0;
  return announced_ = std::min(total_, spent_ + kFurthestDemand);
}

void Stream::send_probe(Path::Probe probe, Time now) {
  channel_.send_probe(parts_.egress, probe, channel_.outbox.empty() ? 0 : largest_piece_, now,
                      announce(), id_);
}

/// Before its window is known to be open, a peer that says nothing is only late. And one that has
/// promised more credit repeats its grants, so a thousand streams can queue without a word.
void Stream::update_waiting(Time now) {
  const bool waiting =
      peer_is_open_ && (!channel_.outbox.empty() || is_requesting() || promised() != 0);
  if (waiting && !waiting_) path().begin_waiting(now);
  waiting_ = waiting;
}

Time Stream::deadline() const {
  return std::min(channel_.ack_due(), waiting_ ? channel_.outbox.path().deadline() : kNever);
}

void Stream::poll(Time now) {
  const Path::Probe probe = waiting_ ? channel_.take_probe(parts_.egress, now) : Path::Probe::none;
  if (probe != Path::Probe::none) {
    send_probe(probe, now);
    if (promised() != 0) channel_.ack_by(now);
  }
  if (channel_.ack_due() <= now) send_owed_ack(now);
}

void Stream::send_owed_ack(Time now) {
  if (channel_.ack_due() == kNever) return;
  const std::int64_t held = std::min<std::int64_t>((now - newest_arrival_) / kHoldUnit, UINT16_MAX);
  channel_.send_ack(parts_.egress, {.target = static_cast<std::uint16_t>(held),
                                    .offset = granted_,
                                    .window = id_,
                                    .demand = static_cast<std::uint32_t>(wanted_)});
}

}  // namespace landfall
