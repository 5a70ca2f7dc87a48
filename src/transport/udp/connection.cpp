#include "transport/udp/connection.hpp"

#include "base/copy.hpp"

namespace landfall {

Connection::Connection(int peer, SocketState& socket)
    : socket_(socket),
      index_(socket.deadlines.size()),
      inbox_(socket.first_number),
      account_(socket.credit.account_for(peer)),
      told_(account_.standing),
      outbox_(socket.first_number, socket.egress.pacer()),
      window_(socket.first_window),
      accesses_(socket.accesses),
      standing_(account_.standing) {
  socket.deadlines.push_back(kNever);
}

void Connection::receive(const Datagram& datagram, const Arrival& arrival) {
  const Header& header = datagram.header;
  take_feedback(datagram, arrival);
  may_have_credit_ = true;
  if (header.kind == Kind::probe) {
    socket_.credit.on_demand(account_, header.address.offset);
    if ((header.flags & kFullProbe) != 0) count_full_probe(header.address.source);
    inbox_.notice(header, arrival);
    answer_due_ = socket_.now;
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
    answer_due_ = socket_.now;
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

/// A dead link never gets here, and one that was cut only once.
void Connection::count_full_probe(std::uint32_t count) {
  const auto missed = static_cast<std::int32_t>(count - peers_full_probes_ - 1);
  if (missed < 0) return;
  peers_full_probes_ = count;
  if (missed >= kTellingProbeLosses) socket_.counts.overruns.add();
}

void Connection::serve_piece(const Datagram& piece) {
  socket_.credit.on_receive(account_, cost_of(piece));
  socket_.handler.serve(*this, piece);
}

void Connection::schedule_ack(const Header& header) {
  const Time now = socket_.now;
  const auto by = [&](Time& due, Duration delay) { due = std::min(due, now + delay); };
  if (is_one_sided(header.kind, header.address)) {
    by(ack_due_, kAckDelay);
    // A flush may be waiting, and the sender has nothing more to come.
    owes_ack_ |= header.kind != Kind::reply && account_.has_all();
  } else {
    by(header.kind == Kind::put ? block_ack_due_ : ack_due_, socket_.block_ack_delay);
  }
  // On a long way, it is worth a short wait for more to say, or for data to ride on.
  const Duration patience = socket_.usual_round_trip / kWaitsPerRoundTrip;
  const bool is_asked = (header.flags & kAckNow) != 0;
  if (is_asked) by(ack_due_, patience);
  owes_ack_ |= (is_asked && patience < kTimerGrain) || peer_needs_credit();
  // A gap may be only reordering, which is over by then.
  by(gap_report_due_, std::max(kAckDelay, socket_.usual_round_trip / kWaitsPerRoundTrip));
  if (!inbox_.has_gap()) gap_report_due_ = kNever;
}

/// Whether news of its credit would let it send a train, and at least double what it has left. Less
/// than a train may be of no use to it, and then no data comes to prompt that news later.
bool Connection::peer_needs_credit() const {
  const std::uint64_t covered = account_.covered();
  if (account_.wanted <= told_ || covered <= told_) return false;
  const std::uint64_t gain = covered - told_;
  return (covered >= account_.wanted || gain >= socket_.credit.least_grant() * 3 / 4) &&
         account_.received + std::max(gain, kTrainCost) >= told_;
}

void Connection::on_grant() {
  owes_ack_ |= peer_needs_credit();
  attend();
}

void Connection::take_feedback(const Datagram& datagram, const Arrival& arrival) {
  const Header& header = datagram.header;
  const Feedback& feedback = header.feedback;
  Path& path = outbox_.path();
  // No grant exceeds the demand, which tells a late copy from a wrapped total.
  const std::uint32_t growth = feedback.granted - static_cast<std::uint32_t>(granted_);
  if (growth != 0 && growth <= announced_ - granted_) {
    granted_ += growth;
    path.on_progress(socket_.now);
  }
  // The datagrams of one train all say the same.
  const bool is_repeat = header.stamp == feedback_stamp_ && feedback.next == feedback_next_;
  if (is_repeat && header.kind != Kind::ack) return;
  if (feedback.next >= feedback_next_) standing_ = feedback.standing;

  if (path.on_feedback(header, arrival)) {
    socket_.newest_echo = std::max(socket_.newest_echo, Path::echo_in(header, socket_.now));
    for (CongestionWindow* window : windows())
      window->on_queueing(path.queueing(), path.is_distance());
  }
  outbox_.set_max_payload(socket_.egress.max_payload(peer()));
  if (!outbox_.acknowledge(datagram, Path::echo_in(header, socket_.now), socket_.now,
                           [&](const Piece& piece) { on_delivered(piece); }))
    return socket_.counts.rejected.add();
  feedback_stamp_ = header.stamp;
  feedback_next_ = std::max(feedback_next_, feedback.next);
}

void Connection::on_delivered(const Piece& piece) {
  const std::uint64_t cost = cost_of(piece);
  in_flight_ -= cost;
  count_delivered(cost);
  if (piece.need != LinkNeed::always) --needless_pieces_;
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

void Connection::count_delivered(std::uint64_t bytes) {
  count_in_flight(-static_cast<std::int64_t>(bytes));
  for (CongestionWindow* window : windows()) window->on_delivery(bytes);
  undelivered_ -= std::min(undelivered_, bytes);
}

bool Connection::awaits(const Datagram& reply) {
  const Address& address = reply.header.address;
  const OpenAccess* access = socket_.accesses.find(std::bit_cast<AccessId>(address.source));
  const std::size_t bytes = reply.payload.size();
  return access != nullptr && access->node == peer() && bytes != 0 &&
         (access->opcode == Opcode::read || access->operands.fetches != 0) &&
         fits(access->finished, bytes, access->started) &&
         fits(address.offset, bytes, access->started) && (reply.header.flags & kOrdered) == 0;
}

void Connection::receive_reply(const Datagram& reply) {
  const Address& address = reply.header.address;
  OpenAccess* access = &socket_.accesses[std::bit_cast<AccessId>(address.source)];
  const std::size_t bytes = reply.payload.size();
  word_safe_copy(&access->local[address.offset], reply.payload);
  awaited_ -= bytes;
  socket_.credit.on_reply(account_, bytes);
  count_delivered(bytes);
  if (socket_.accesses.finish(*access, bytes) && access->opcode == Opcode::read)
    accesses_.on_read(*access);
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
  if (closing == Closing::commit) block_ack_due_ = kNever;

  const std::uint64_t wanted = announced_ - std::min(announced_, spent_);
  const std::uint64_t unused = wanted - std::min(wanted, queued(wanted));
  const bool peer_keeps_data = closing == Closing::cancel && queue.has_sent;
  if (unused != 0 || peer_keeps_data || (queue.has_asked && !queue.has_last_notice)) {
    spend(unused);
    send_free({Kind::cancel, kOrdered | kAckNow, {queue.id(), unused}});
  }
  attend();
}

/// Brings the rotation and the timer up to date, after any change.
void Connection::attend() {
  Path& path = outbox_.path();
  const bool has_work = !accesses_.empty() || !block_queues_.empty();
  is_starved_ &= has_work;
  const bool was_waiting = std::exchange(is_waiting_, !outbox_.empty() || is_starved_);
  if (is_waiting_ && !was_waiting) path.begin_waiting(socket_.now);
  const bool is_prompt = prompt_pieces_ != 0 || !accesses_.empty() || socket_.is_lossy();
  path.set_ack_delay(is_prompt ? kAckDelay : socket_.block_ack_delay);
  path.set_backlogged(has_work || !is_prompt);

  set_deadline();
  socket_.has_losses |= outbox_.has_losses();
  if (has_unsent() && !std::exchange(in_rotation_, true)) socket_.rotation.push(this);
}

void Connection::set_deadline() {
  const Time deadline = std::min({ack_due_, block_ack_due_, gap_report_due_, answer_due_,
                                  is_waiting_ ? path().deadline() : kNever});
  socket_.deadlines[index_] = deadline;
  socket_.next_poll = std::min(socket_.next_poll, deadline);
}

void Connection::poll(bool hurry) {
  const Time due = std::min({ack_due_, block_ack_due_, gap_report_due_, answer_due_});
  if (due <= socket_.now || (hurry && due != kNever)) send_ack();
  if (is_waiting_ && path().deadline() <= socket_.now) {
    for (BlockQueue* queue : std::exchange(unanswered_, {}))
      update(*queue, [&] { queue->on_silence(); });
    ++socket_.queues_stopped;
    send_probe(take_probe());
  }
  set_deadline();
}

Feedback Connection::report() {
  socket_.credit.review(account_);
  told_ = account_.covered();
  owes_ack_ = false;
  ack_due_ = block_ack_due_ = kNever;
  Feedback feedback = inbox_.report(socket_.now);
  feedback.demand = static_cast<std::uint32_t>(announced_);
  feedback.granted = static_cast<std::uint32_t>(account_.granted);
  feedback.standing = static_cast<std::uint32_t>(account_.standing);
  if (path().queueing() > kLongQueue) feedback.flags |= Feedback::kQueued;
  return feedback;
}

void Connection::send_ack() {
  Header header{.feedback = report()};
  Inbox::Bits words;
  const Bytes bits = inbox_.describe(header, words);
  socket_.egress.send(peer(), header, socket_.egress.keep(bits));
  gap_report_due_ = answer_due_ = kNever;
}

bool Connection::is_needed() const {
  return outbox_.size() != needless_pieces_ || !accesses_.empty() || !block_queues_.empty() ||
         socket_.egress.is_at_standstill();
}

Stake Connection::stake() const {
  if (!socket_.stake_of) return Stake::needed;
  if (!accesses_.empty() || !block_queues_.empty() || socket_.egress.is_at_standstill())
    return Stake::needed;
  Stake highest = Stake::farewell;
  const auto is_needless = [&](const Piece& piece) {
    if (piece.kind != Kind::message) return false;
    if (piece.need == LinkNeed::always)
      highest = std::max(highest, socket_.stake_of(peer(), piece.payload()));
    return highest != Stake::needed;
  };
  for (std::size_t i = 0; i < free_pieces_.size(); ++i) {
    if (!is_needless(free_pieces_[i])) return Stake::needed;
  }
  return outbox_.all_of(is_needless) ? highest : Stake::needed;
}

/// The probe that is due, as far as the socket's budget allows.
Path::Probe Connection::take_probe() {
  Path& path = outbox_.path();
  const Time now = socket_.now;
  const Path::Probe probe = path.take_probe(now);
  if (probe == Path::Probe::none) return probe;
  ProbeBudget& budget = socket_.egress.probes();
  if (probe == Path::Probe::full) {
    const bool is_spared = socket_.egress.spares(peer());
    if (is_spared) {
      path.probe_calmly(now);
    } else if (socket_.egress.pacer().rate() != 0) {
      path.scatter_full_probe(now, socket_.egress.random().fraction());
    }
    if (!is_needed() || !budget.take_full(peer(), socket_.egress.node_of(peer()), now,
                                          path.full_probe_at(), stake())) {
      path.on_refused(now);
    } else if (!is_spared || budget.take_in_overload(now)) {
      return probe;
    }
  }
  return budget.take_small(now) ? Path::Probe::small : Path::Probe::none;
}

void Connection::on_black_hole(const Outbox::Futility& futile) {
  socket_.egress.on_black_hole(peer(), largest_piece_, futile.pieces > futile.rounds + 1,
                               path().round_trip(), futile.wasted);
  outbox_.path().on_progress(socket_.now);  // The next try deserves a quick answer.
}

void Connection::ask_for_echo() {
  if (socket_.egress.probes().take_small(socket_.now)) send_probe(Path::Probe::small);
}

/// A full probe is only as large as a datagram that every path must take.
void Connection::send_probe(Path::Probe probe) {
  static constexpr std::array<std::byte, kSmallestMtu - kIpAndUdpHeaders - sizeof(Header)> kZeroes =
      {};
  if (probe == Path::Probe::none) return;
  if (const auto futile = outbox_.take_futility()) on_black_hole(*futile);
  const bool full = probe == Path::Probe::full;
  announce();
  sent_demand_ = announced_;
  socket_.egress.send(peer(),
                      {.kind = Kind::probe,
                       .flags = full ? std::uint8_t{kFullProbe} : std::uint8_t{},
                       .number = ++probes_,
                       .address = {.offset = announced_, .source = full ? ++full_probes_ : 0},
                       .feedback = report()},
                      Bytes(kZeroes).first(full ? std::min(largest_piece_, kZeroes.size()) : 0));
}

}  // namespace landfall
