#include "transport/udp/connection.hpp"

#include "base/copy.hpp"

namespace landfall {
namespace {

/// How much of `access` a reply stands for.
std::uint64_t bytes_answered(const Access& access, Bytes reply) {
  return access.opcode == Opcode::write ? take<std::uint64_t>(reply).value_or(0) : reply.size();
}

}  // namespace

Connection::Connection(int peer, SocketState& socket)
    : socket_(socket),
      routes_(socket.egress.routes(peer)),
      index_(socket.deadlines.size()),
      account_(socket.credit.account_for(peer)),
      inbox_(socket.first_number),
      outbox_(socket.first_number, socket.egress.pacer(), routes_),
      allowance_(account_.standing),
      windows_(socket.link, socket.first_window),
      accesses_(socket.accesses) {
  socket.deadlines.push_back(kNever);
}

void Connection::receive(const Datagram& datagram, const Arrival& arrival) {
  const Header& header = datagram.header;
  take_feedback(datagram, arrival);
  may_have_credit_ = true;
  if (header.kind == Kind::probe) {
    socket_.credit.on_demand(account_, header.address.offset);
    if ((header.flags & kFullProbe) != 0) count_full_probe(header.address.source);
    probes_.flags_received |= header.flags;
    inbox_.notice(header, arrival);
    acks_.answer_at(socket_.now);
  } else if (header.kind != Kind::ack) {
    receive_piece(datagram, arrival);
  }
  attend();
}

void Connection::receive_piece(const Datagram& piece, const Arrival& arrival) {
  const Header& header = piece.header;
  const Inbox::Novelty novelty = inbox_.classify(header.number);
  if (novelty == Inbox::Novelty::duplicate) {
    socket_.counts.duplicates.add();
    inbox_.notice(header, arrival);
    acks_.answer_at(socket_.now);
    return;
  }
  if (novelty != Inbox::Novelty::fresh || !socket_.handler.is_valid(*this, piece))
    return socket_.counts.rejected.add();

  const bool must_wait = (header.flags & kOrdered) != 0 && header.number != inbox_.next();
  if (inbox_.accept(header, arrival)) socket_.counts.reordered.add();
  socket_.credit.on_short_demand(account_, header.feedback.demand);
  if (must_wait) {
    held_.emplace(header.number, piece);
  } else {
    serve_piece(piece);
  }
  after_pieces(header);
}

bool Connection::accept_follower(const Header& header, const Arrival& arrival) {
  if (inbox_.classify(header.number) != Inbox::Novelty::fresh) return false;
  if (inbox_.accept(header, arrival)) socket_.counts.reordered.add();
  return true;
}

void Connection::end_train(const Header& header, std::uint64_t cost) {
  socket_.credit.on_receive(account_, cost);
  after_pieces(header);
  attend();
}

void Connection::after_pieces(const Header& header) {
  for (; !held_.empty() && held_.begin()->first < inbox_.next(); held_.erase(held_.begin()))
    serve_piece(held_.begin()->second.view());
  schedule_ack(header);
}

void Connection::serve_piece(const Datagram& piece) {
  socket_.credit.on_receive(account_, cost_of(piece));
  socket_.handler.serve(*this, piece);
}

void Connection::schedule_ack(const Header& header) {
  const Time now = socket_.now;
  if (is_one_sided(header.kind, header.address)) {
    acks_.feed_back_by(now + kAckDelay);
    // A flush may be waiting, and the sender has nothing more to come.
    if (header.kind != Kind::reply && account_.has_all()) acks_.feed_back_at_once();
  } else if (header.kind == Kind::put) {
    acks_.feed_back_on_blocks_by(now + socket_.block_ack_delay);
  } else if (header.kind == Kind::message) {
    acks_.feed_back_by(now + socket_.vote_ack_delay);
  } else {
    acks_.feed_back_by(now + socket_.block_ack_delay);
  }
  // On a long way, it is worth a short wait for more to say, or for data to ride on.
  const Duration patience = socket_.usual_round_trip / kWaitsPerRoundTrip;
  const bool is_asked = (header.flags & kAckNow) != 0;
  if (is_asked) acks_.feed_back_by(now + patience);
  if ((is_asked && patience < kTimerGrain) || socket_.credit.has_news_for(account_))
    acks_.feed_back_at_once();
  // A gap may be only reordering, which is over by then.
  acks_.report_gap_by(now + std::max(kAckDelay, patience));
  if (!inbox_.has_gap()) acks_.on_no_gap();
}

void Connection::on_grant() {
  if (socket_.credit.has_news_for(account_)) acks_.feed_back_at_once();
  attend();
}

void Connection::take_feedback(const Datagram& datagram, const Arrival& arrival) {
  const Header& header = datagram.header;
  const Feedback& feedback = header.feedback;
  Path& path = outbox_.path();
  if (allowance_.on_granted(feedback.granted)) path.on_progress(socket_.now);
  // The datagrams of one train all say the same.
  const bool is_repeat = header.stamp == feedback_stamp_ && feedback.next == feedback_next_;
  if (is_repeat && header.kind != Kind::ack) return;
  if (feedback.next >= feedback_next_) {
    allowance_.set_standing(feedback.standing());
    port_share_.set(feedback.port_share());
  }

  if (path.on_feedback(header, arrival, socket_.is_of_rank)) {
    socket_.link.newest_echo =
        std::max(socket_.link.newest_echo, Path::echo_in(header, socket_.now));
    port_share_.on_queueing(path.queueing());
    windows_.on_queueing(path.queueing(), path.is_distance());
    socket_.egress.meter().on_queueing(socket_.egress.node_of(peer()), feedback.echo_route().rail,
                                       path.queueing());
  }
  if ((feedback.flags & Feedback::kHasEcho) != 0) {
    const auto way_out =
        feedback.waited.is_exact() ? std::optional(Path::way_out_in(header)) : std::nullopt;
    routes_.on_echo({feedback.echo_route(), Path::echo_in(header, socket_.now), way_out},
                    path.round_trip(), socket_.now);
  }
  if (const auto report = std::bit_cast<SpeedReport>(header.address);
      header.kind == Kind::ack && !report.is_empty())
    routes_.on_report(report, socket_.now);
  outbox_.set_max_payload(socket_.egress.max_payload(peer()));
  if (!outbox_.acknowledge(datagram, Path::echo_in(header, socket_.now), socket_.now,
                           [&](const Piece& piece) { on_delivered(piece); }))
    return socket_.counts.rejected.add();
  is_missed_ |= (feedback.flags & Feedback::kMisses) != 0;
  feedback_stamp_ = header.stamp;
  feedback_next_ = std::max(feedback_next_, feedback.next);
}

void Connection::on_delivered(const Piece& piece) {
  const std::uint64_t cost = cost_of(piece);
  allowance_.on_delivered(cost);
  windows_.on_delivery(cost);
  port_share_.on_delivery(cost, socket_.now);
  if (piece.need != LinkNeed::always) --needless_pieces_;
  if (piece.kind == Kind::message) --votes_;
  if (piece.queue != nullptr) update(*piece.queue, [&] { piece.queue->on_acknowledged(cost); });
  if (!is_one_sided(piece.kind, piece.address)) return;
  --prompt_pieces_;
  socket_.one_sided_out -= cost;
  open_accesses_ -= cost;
  // What asks for a reply is finished by that.
  if (piece.kind == Kind::reply || piece.reply_bytes != 0) return;
  OpenAccess& access = socket_.accesses[piece.access()];
  socket_.accesses.finish(access,
                          piece.kind == Kind::put ? piece.payload().size() : access.started);
}

bool Connection::awaits(const Datagram& reply) {
  const Address& address = reply.header.address;
  const OpenAccess* access = socket_.accesses.find(std::bit_cast<AccessId>(address.source));
  if (access == nullptr) return false;
  const std::uint64_t bytes = bytes_answered(*access, reply.payload);
  const bool is_asked = access->opcode == Opcode::read || access->operands.fetches != 0 ||
                        (is_errand(access->offset) && reply.payload.size() == sizeof bytes);
  return access->node == peer() && bytes != 0 && is_asked &&
         fits(access->finished, bytes, access->started) &&
         fits(address.offset, bytes, access->started) && (reply.header.flags & kOrdered) == 0;
}

void Connection::receive_reply(const Datagram& reply) {
  const Address& address = reply.header.address;
  OpenAccess* access = &socket_.accesses[std::bit_cast<AccessId>(address.source)];
  const std::size_t bytes = reply.payload.size();
  if (access->opcode != Opcode::write)
    word_safe_copy(&access->local[address.offset], reply.payload);
  awaited_ -= bytes;
  socket_.credit.on_reply(account_, bytes);
  windows_.on_delivery(bytes);
  if (socket_.accesses.finish(*access, bytes_answered(*access, reply.payload)))
    accesses_.on_answered(*access);
}

void Connection::on_traded(BlockQueue& queue, std::uint64_t cost) {
  update(queue, [&] { queue.on_received(cost); });
}

/// A commit stands for the acknowledgments. Without one the peer may lack numbers, so each piece
/// stays as an empty one, and leaves no gap for a fence to wait at.
void Connection::close(BlockQueue& queue, Closing closing) {
  if (closing == Closing::cancel) outbox_.split_all_runs();
  outbox_.revise([&](Piece& piece) {
    if (piece.queue != &queue) return false;
    if (closing == Closing::commit) return on_delivered(piece), true;
    const std::uint64_t cost = cost_of(piece);
    update(queue, [&] { queue.on_acknowledged(cost); });
    piece = {Kind::cancel, 0, {queue.id(), cost}};
    return false;
  });
  std::erase(unanswered_, &queue);
  for (std::size_t left = block_queues_.size(); left > 0; --left) {
    if (BlockQueue* other = block_queues_.pop(); other != &queue) block_queues_.push(other);
  }
  socket_.block_backlog -= queue.cost();
  may_have_credit_ = true;
  if (closing == Closing::commit) acks_.on_commit();

  const std::uint64_t wanted = allowance_.unspent_demand();
  const std::uint64_t unused = wanted - std::min(wanted, queued(wanted));
  const bool peer_keeps_data = closing == Closing::cancel && queue.has_sent;
  if (unused != 0 || peer_keeps_data || (queue.has_asked && !queue.has_last_notice)) {
    spend(unused);
    send_free({Kind::cancel, kOrdered | kAckNow, {queue.id(), unused}});
  }
  attend();
}

/// The longest that the peer sits on the acknowledgment of what is most urgent here.
Duration Connection::peers_ack_delay() const {
  if (prompt_pieces_ != 0 || !accesses_.empty() || socket_.is_lossy() || port_share_.is_limited() ||
      is_missed_)
    return kAckDelay;
  return votes_ != 0 ? socket_.vote_ack_delay : socket_.block_ack_delay;
}

/// Brings the rotation and the timer up to date, after any change.
void Connection::attend() {
  Path& path = outbox_.path();
  const bool has_work = !accesses_.empty() || !block_queues_.empty();
  is_starved_ &= has_work;
  is_missed_ &= !outbox_.empty();
  const bool was_waiting = std::exchange(is_waiting_, !outbox_.empty() || is_starved_);
  if (is_waiting_ && !was_waiting) path.begin_waiting(socket_.now);
  const Duration ack_delay = peers_ack_delay();
  path.set_ack_delay(ack_delay);
  path.set_backlogged(has_work || ack_delay != kAckDelay);

  set_deadline();
  socket_.has_losses |= outbox_.has_losses();
  if (has_unsent() && !std::exchange(in_rotation_, true)) socket_.rotation.push(this);
}

void Connection::set_deadline() {
  const bool was_probing = std::exchange(is_probing_, is_waiting_ && path().has_probed());
  socket_.probing += (is_probing_ ? 1 : 0) - (was_probing ? 1 : 0);
  const Time deadline = std::min(acks_.due(), is_waiting_ ? path().deadline() : kNever);
  socket_.deadlines[index_] = deadline;
  socket_.next_poll = std::min(socket_.next_poll, deadline);
}

/// Whether feedback that is due can be left to the turn that follows in this pass. On a slow link,
/// a small datagram ahead of the blocks arrives much sooner. See journal/trains.md for few peers.
bool Connection::may_ride_on_blocks() const {
  const bool is_slow = socket_.link.window.is_link_bound() || path().queueing() > kStandingQueue;
  const bool has_many_peers = socket_.deadlines.size() > kFewestPeersAtOnce;
  return has_many_peers && !is_slow && in_rotation_ && !block_queues_.empty() &&
         acks_.may_ride(socket_.now);
}

void Connection::poll(bool hurry) {
  const Time due = acks_.due();
  if (due <= socket_.now && !hurry && may_ride_on_blocks()) {
    acks_.feed_back_at_once();
  } else if (due <= socket_.now || (hurry && due != kNever)) {
    send_ack();
  }
  if (is_waiting_ && path().deadline() <= socket_.now) {
    for (BlockQueue* queue : std::exchange(unanswered_, {}))
      update(*queue, [&] { queue->on_silence(); });
    ++socket_.queues_stopped;
    probe_if_due();
  }
  set_deadline();
}

Feedback Connection::report(Route route) {
  socket_.credit.review(account_);
  account_.told = account_.covered();
  acks_.on_feedback_sent();
  Feedback feedback = inbox_.report(socket_.now);
  feedback.set_route(route);
  feedback.demand = static_cast<std::uint32_t>(allowance_.demand());
  feedback.granted = static_cast<std::uint32_t>(account_.granted);
  feedback.set_limits(account_.standing, socket_.port_shares.share_of(account_));
  if (path().queueing() > kLongQueue) feedback.flags |= Feedback::kQueued;
  if (port_share_.fills_link()) feedback.flags |= Feedback::kFillsLink;
  return feedback;
}

void Connection::report_miss() {
  Header header;
  Inbox::Bits words;
  const Bytes bits = socket_.egress.keep(inbox_.describe(header, words));
  header.feedback = report(routes_.for_pieces(0, 0, socket_.now));
  header.feedback.flags |= Feedback::kMisses;
  socket_.egress.send(peer(), header, bits);
}

/// Each probe is answered on the rail that it came by. A peer that has long waited is answered on
/// all, since each direction may have lost a different one.
void Connection::send_ack(const SpeedReport& speeds) {
  Header header{.address = std::bit_cast<Address>(speeds)};
  Inbox::Bits words;
  const Bytes bits = socket_.egress.keep(inbox_.describe(header, words));
  const auto send_on = [&](Route route) {
    header.feedback.set_route(route);
    socket_.egress.send(peer(), header, bits);
    header.address = {};
  };
  const std::uint8_t asked = std::exchange(probes_.flags_received, 0);
  const bool is_answer = inbox_.owes_echo();
  do {
    header.feedback = report();
    const Route echoed = header.feedback.echo_route();
    const Route back = is_answer ? routes_.on_rail(echoed.rail) : routes_.for_ack(echoed);
    send_on(back);
    for (int rail = 0; rail < routes_.rails() && (asked & kFullProbe) != 0; ++rail) {
      if (rail != back.rail) send_on(routes_.on_rail(rail));
    }
  } while (inbox_.owes_echo());
  acks_.on_ack_sent();
  if ((asked & kSeeksRoute) == 0) return;
  std::vector<Route> spares;
  routes_.add_spares(header.feedback.echo_route().rail, spares);
  std::ranges::for_each(spares, send_on);
  if ((asked & kHearsNothing) != 0) seek_route();
}

}  // namespace landfall
