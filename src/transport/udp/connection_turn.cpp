#include <functional>

#include "transport/udp/connection.hpp"

namespace landfall {
namespace {

std::uint64_t cost_of(const Access& access) {
  if (access.opcode == Opcode::write) return access.local.size() + kCostPerPut;
  return divide_up(access.local.size(), kMostPerGet) * (sizeof(Operands) + kCostPerPut);
}

/// The next piece of `access`, and how much of `local` that stands for. A get asks for `bytes`,
/// and its `operand` is the offset that its reply starts at.
std::pair<Piece, std::uint64_t> cut_piece(const OpenAccess& access, std::size_t max_payload) {
  Piece piece{.address = {0, access.offset + access.started,
                          std::bit_cast<std::uint32_t>(access.id), access.target}};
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
    piece.reply_bytes = static_cast<std::uint32_t>(bytes);
    piece.owned =
        copy_of(bytes_of(Operands{.operand = access.started, .bytes = piece.reply_bytes}));
  } else {
    piece.kind = Kind::atomic;
    piece.reply_bytes = access.operands.fetches != 0 ? sizeof(std::uint64_t) : 0;
    piece.owned = copy_of(bytes_of(access.operands));
  }
  if (is_errand(access.offset) && piece.reply_bytes == 0) piece.reply_bytes = sizeof(std::uint64_t);
  return {std::move(piece), bytes};
}

bool must_follow(const Piece& piece, const Piece& earlier) {
  return (piece.flags & kOrdered) != 0 && piece.address.target == earlier.address.target &&
         piece.access().sender == earlier.access().sender;
}

std::size_t size_of(const Piece& piece) { return sizeof(Header) + piece.largest(); }

Header header_of(std::uint64_t number, const Piece& piece, const Feedback& feedback,
                 std::uint8_t more_flags = 0) {
  return {.kind = piece.kind,
          .flags = static_cast<std::uint8_t>(piece.flags | more_flags),
          .number = number,
          .address = piece.address,
          .feedback = feedback};
}

}  // namespace

void Connection::post(const Access& access) {
  on_new_work();
  queued_accesses_ += cost_of(access);
  open_accesses_ += cost_of(access);
  accesses_.push(access);
  attend();
}

void Connection::send_free(Piece piece) {
  if (piece.need != LinkNeed::always) ++needless_pieces_;
  if (piece.kind == Kind::message) ++votes_;
  if (socket_.is_lossy()) piece.flags |= kAckNow;
  if (piece.kind == Kind::message && free_pieces_.empty() && has_room()) {
    launch(std::move(piece));
    if (routes_.rails() != 1) scout();
  } else {
    free_pieces_.push(std::move(piece));
  }
  attend();
}

void Connection::send_reply(Piece piece) {
  replies_.push(std::move(piece));
  if (!std::exchange(in_rotation_, true)) socket_.rotation.push(this);
}

void Connection::serve(BlockQueue& queue) {
  if (std::exchange(queue.in_rotation, true)) return;
  if (!queue.has_sent) on_new_work();
  block_queues_.push(&queue);
  may_have_credit_ = true;
  attend();
}

void Connection::on_new_work() {
  if (accesses_.empty() && block_queues_.empty())
    port_share_.on_start(socket_.now, socket_.egress.random());
}

bool Connection::has_unsent() const {
  return acks_.is_owed() || (!block_queues_.empty() && may_have_credit_) || !accesses_.empty() ||
         !replies_.empty() || !free_pieces_.empty() || outbox_.has_losses();
}

std::size_t Connection::take_turn() {
  const bool was_starved = is_starved_;
  in_rotation_ = is_starved_ = false;
  std::size_t sent = resend();
  // The pacer may admit just one piece, and replies must not always be that one.
  const bool replies_yield = replied_last_ && socket_.egress.pacer().rate() != 0;
  if (!replies_yield) sent += send_replies(sent);
  for (int train = 0; train < kTrainsPerTurn; ++train) {
    const std::size_t bytes = send_train();
    if (bytes == 0) break;
    sent += bytes;
    replied_last_ = false;
  }
  launch_all(socket_.small_pieces);
  if (replies_yield) sent += send_replies(sent);
  // As a train's short last segment, one of these costs no further send.
  for (; !free_pieces_.empty() && has_room(); launch(free_pieces_.pop()))
    sent += size_of(free_pieces_.front());
  if (acks_.is_owed()) send_ack();
  if (sent != 0) scout();
  may_have_credit_ = !is_starved_ || sent != 0;
  // A turn that the windows or the pacer end early must not stop the timer that asks again.
  is_starved_ |= was_starved && allowance_.in_flight() == 0 && !allowance_.has_grant();
  windows_.end_turn(socket_.now);
  attend();
  return sent;
}

std::size_t Connection::resend() {
  // While other pieces arrive, no probe is sent that would look into this.
  if (const auto hole = outbox_.take_sure_hole()) on_black_hole(*hole);
  std::size_t sent = 0;
  outbox_.resend(
      socket_.now, [&](std::uint64_t number, const Piece& piece, const Outbox::Resend& how) {
        const std::size_t from = how.from;
        socket_.lossy_until = socket_.now + kLossMemory;
        if (from == 0) {
          socket_.counts.resent.add();
          socket_.egress.meter().on_loss(socket_.egress.node_of(peer()), how.lost_on.rail);
          if (!how.was_overtaken) windows_.on_loss(cost_of(piece));
        }
        const std::optional<Bytes> payload = payload_of(std::span(&piece, 1));
        if (!payload) return piece.payload().size();
        Header header = header_of(number, piece, report(how.route), kAckNow);
        if (!how.was_overtaken && port_share_.is_drop(number))
          header.feedback.flags |= Feedback::kWasDropped;
        const std::size_t to = socket_.egress.resend(peer(), header, *payload, from);
        sent += sizeof(Header) + to - std::min(from, to);
        return to;
      });
  return sent;
}

/// They need no credit. `before` is what this turn has sent so far.
std::size_t Connection::send_replies(std::size_t before) {
  std::size_t sent = 0;
  for (; !replies_.empty() && outbox_.room() != 0 && before + sent < kTrainBytes &&
         socket_.egress.pacer().admits(socket_.now);
       launch(replies_.pop()))
    sent += size_of(replies_.front());
  replied_last_ |= sent != 0;
  return sent;
}

/// Blocks and one-sided calls take turns, so that neither waits for the end of the other.
std::size_t Connection::send_train() {
  for (const bool blocks : {blocks_go_first_, !blocks_go_first_}) {
    const std::size_t sent = blocks ? send_blocks() : send_accesses();
    if (sent == 0) continue;
    blocks_go_first_ = !blocks;
    return sent;
  }
  return 0;
}

/// Sets the small pieces aside, so that the large ones stay in one train and the small in another.
std::size_t Connection::send_accesses() {
  if (accesses_.empty()) return 0;
  const bool is_trickle = open_accesses_ + awaited_ <= kTrickle;
  if ((!is_trickle && !(port_admits() && windows_admit())) ||
      !has_credit_for_train(queued_accesses_))
    return 0;
  std::vector<Piece>& small = socket_.small_pieces;
  std::size_t sent = 0;
  std::size_t large_bytes = 0;
  const std::uint64_t most = is_trickle ? kTrainBytes : largest_train();
  for (std::size_t count = 1; count < kTrainDatagrams; ++count) {
    const OpenAccess* access = accesses_.front();
    if (access == nullptr) break;
    auto [piece, bytes] = cut_piece(*access, socket_.egress.max_payload(peer()));
    const std::size_t size = size_of(piece);
    // The pacer sees a piece only when it is launched.
    const bool is_small =
        piece.payload().size() <= kSmallPayload && socket_.egress.pacer().rate() == 0;
    if (!is_small && large_bytes != 0 && large_bytes + size > most) break;
    if (!pay_for(piece)) break;
    queued_accesses_ -= cost_of(piece);
    accesses_.advance(bytes);
    announce();
    sent += size;
    if (!is_trickle && port_share_.is_limited()) piece.flags |= kAckNow;
    if (is_small) {
      small.push_back(std::move(piece));
      continue;
    }
    if (std::ranges::any_of(small, std::bind_front(must_follow, std::cref(piece))))
      launch_all(small);
    launch(std::move(piece));
    large_bytes += size;
  }
  if (sent == 0 || is_trickle) return sent;
  on_admitted();
  port_share_.on_train(sent, allowance_.in_flight());
  return sent;
}

std::size_t Connection::send_blocks() {
  for (std::size_t tried = 0, all = block_queues_.size(); tried < all; ++tried) {
    if (const std::size_t sent = send_blocks(*block_queues_.front(), tried == 0)) return sent;
  }
  return 0;
}

/// Moves `queue` from the front to the back.
std::size_t Connection::send_blocks(BlockQueue& queue, bool is_first) {
  const std::uint64_t in_flight_before = allowance_.in_flight();
  const bool is_last_flight = socket_.is_last_flight() && may_reply();
  const bool passes_windows = is_last_flight || (queue.owes_reply() && may_reply());
  if (port_admits() && (passes_windows || windows_admit()) &&
      (queue.ready_cost() == 0 || has_credit_for_train(queue.ready_cost())))
    fill_train(queue);
  // It may visit every queue, and one that sends nothing leaves the demand as it was.
  if (is_first || !socket_.train.empty()) announce();
  if (block_queues_.pop()->has_work()) {
    block_queues_.push(&queue);
  } else {
    queue.in_rotation = false;
    ++socket_.queues_stopped;
  }
  std::vector<Piece>& train = socket_.train;
  if (train.empty()) return 0;

  const std::uint64_t cost = allowance_.in_flight() - in_flight_before;
  if (!passes_windows && cost != 0) on_admitted();
  socket_.credit.trade(account_, cost);
  if (cost != 0) port_share_.on_train(cost, allowance_.in_flight());
  unclocked_ += cost;
  const bool needs_window =
      !is_last_flight && windows_.are_short_for(queue.cost(), socket_.block_backlog);
  const bool is_due =
      !queue.has_work() || unclocked_ >= windows_.ack_stride(socket_.rotation.size());
  if ((needs_window && is_due) || (socket_.is_lossy() && !queue.has_work()) ||
      port_share_.is_limited()) {
    train.back().flags |= kAckNow;
    unclocked_ = 0;
  }
  const std::size_t sent = std::exchange(socket_.train_datagrams, 0) * size_of(train.front());
  launch_all(train);
  return sent;
}

void Connection::fill_train(BlockQueue& queue) {
  std::vector<Piece>& train = socket_.train;
  const std::size_t max_payload = socket_.egress.max_payload(peer());
  // The pacer sees a piece only when it is launched.
  const std::uint64_t most = socket_.egress.pacer().rate() != 0 ? 0 : largest_train();
  queue.tile();
  if (!queue.has_sent && !queue.has_asked) unanswered_.push_back(&queue);
  std::size_t bytes = 0;
  const auto is_full_for = [&](std::size_t payload) {
    return bytes + sizeof(Header) + payload > most || socket_.train_datagrams == kTrainDatagrams;
  };
  const auto count = [&](std::size_t payload) {
    bytes += sizeof(Header) + payload;
    ++socket_.train_datagrams;
  };
  while (queue.has_work()) {
    Piece run = queue.front(max_payload);
    std::uint64_t eager_cost = queue.eager_cost();
    const auto is_too_eager = [&](std::uint64_t cost) {
      eager_cost += cost;
      return (run.flags & kEager) != 0 &&
             std::max(allowance_.in_flight() + cost, eager_cost) > allowance_.standing();
    };
    if (is_too_eager(cost_of(run))) return ask(queue);
    if ((!train.empty() && is_full_for(run.data.size())) || !pay_for(run)) return;
    count(run.data.size());
    queue.lengthen(run, [&](std::size_t payload, std::uint64_t cost) {
      if (is_too_eager(cost) || is_full_for(payload) || !has_room() || !allowance_.covers(cost))
        return false;
      spend(cost);
      count(payload);
      return true;
    });
    update(queue, [&] { queue.advance(run); });
    socket_.block_backlog -= cost_of(run);
    run.queue = &queue;
    train.push_back(std::move(run));
  }
}

/// It leaves behind the last train, as whose short last segment it costs no further send.
void Connection::ask(BlockQueue& queue) {
  if (!has_room()) return;
  queue.has_asked = true;
  socket_.train.push_back({Kind::ask, 0, {queue.id()}});
  ++socket_.train_datagrams;
}

/// The peer's data clocks the reply, unless the way there is overloaded.
bool Connection::may_reply() const {
  return path().queueing() <= kLongQueue && !windows_.is_lossy();
}

bool Connection::port_admits() {
  const Time at = port_share_.next_train_at(allowance_.in_flight());
  if (at > socket_.now) socket_.next_paced_turn = std::min(socket_.next_paced_turn, at);
  return at <= socket_.now;
}

std::uint64_t Connection::largest_train() const {
  return std::min(windows_.largest_train(), port_share_.largest_train());
}

bool Connection::has_room() const {
  return outbox_.room() > socket_.train_datagrams + socket_.small_pieces.size();
}

bool Connection::has_credit_for_train(std::uint64_t queued) {
  const std::uint64_t cost = std::min({queued, kTrainCost * 3 / 4, port_share_.largest_train()});
  if (allowance_.is_worth_a_train(cost)) return true;
  ask_for_credit(cost);
  return false;
}

/// False if the piece must wait: for a number, the pacer, credit, or room for its reply.
bool Connection::pay_for(const Piece& piece) {
  const std::uint64_t cost = cost_of(piece);
  if (!has_room() || !socket_.egress.pacer().admits(socket_.now)) return false;
  if (!allowance_.covers(cost)) {
    if (socket_.train.empty()) ask_for_credit(cost);
    return false;
  }
  if (const std::uint64_t reply = piece.reply_bytes; reply != 0) {
    // One train of requests can ask for many of replies.
    if (awaited_ >= kTrickle && !windows_.have_room()) return false;
    if (!socket_.credit.expect_reply(account_, reply)) return false;
    awaited_ += reply;
    windows_.count(static_cast<std::int64_t>(reply));
  }
  spend(cost);
  return true;
}

void Connection::ask_for_credit(std::uint64_t cost) {
  is_starved_ = true;
  // The answer to an ask acknowledges what was sent before it, and so frees the standing credit.
  const bool awaits_notice = !block_queues_.empty() && block_queues_.front()->has_asked &&
                             !block_queues_.front()->has_notice && cost <= allowance_.standing();
  if (allowance_.has_asked_for(cost) || awaits_notice) return;
  outbox_.path().on_send(socket_.now);
  send_small_probe();
}

void Connection::spend(std::uint64_t cost) {
  allowance_.spend(cost);
  windows_.count(static_cast<std::int64_t>(cost));
}

/// The cost of all that could leave now, or `most` if that is less.
std::uint64_t Connection::queued(std::uint64_t most) {
  std::uint64_t cost = queued_accesses_;
  for (std::size_t i = 0; i < block_queues_.size() && cost < most; ++i)
    cost += block_queues_[i]->ready_cost();
  return std::min(cost, most);
}

Feedback Connection::report_for(std::span<const Piece> pieces) {
  std::uint64_t bytes = 0;
  for (const Piece& piece : pieces) bytes += piece.count * size_of(piece);
  return report(routes_.for_pieces(bytes, socket_.block_backlog + queued_accesses_, socket_.now));
}

/// A call of a reader is costly, so all its pieces in a row share one.
void Connection::launch_all(std::vector<Piece>& pieces) {
  if (pieces.empty()) return;
  const Feedback feedback = report_for(pieces);
  for (std::span rest(pieces); !rest.empty();) {
    std::size_t count = 1;
    BlockReader* reader = rest[0].reader;
    while (reader != nullptr && count < rest.size() && rest[count].reader == reader) ++count;
    launch(rest.first(count), feedback);
    rest = rest.subspan(count);
  }
  pieces.clear();
}

/// What could not be read is left unsent, like a datagram that was lost.
void Connection::launch(std::span<Piece> pieces, const Feedback& feedback) {
  std::optional<Bytes> payloads = payload_of(pieces);
  for (Piece& piece : pieces) {
    const std::size_t size = piece.payload().size();
    allowance_.on_demand_sent();
    if (is_one_sided(piece.kind, piece.address)) {
      ++prompt_pieces_;
      socket_.one_sided_out += cost_of(piece);
    }
    outbox_.add(std::move(piece), feedback.route(), socket_.now,
                [&](std::uint64_t number, const Piece& added) {
                  if (!payloads) return;
                  socket_.egress.send_run(peer(), header_of(number, added, feedback),
                                          payloads->first(size), added.largest());
                  payloads = payloads->subspan(size);
                });
  }
}

/// Of one piece, or of several with one reader. It lasts until the datagrams have left.
std::optional<Bytes> Connection::payload_of(std::span<const Piece> pieces) {
  const Piece& first = pieces.front();
  if (first.reader != nullptr) return socket_.egress.fetch(pieces);
  // A get reads memory that others may be changing, and the checksum must match what is sent.
  const bool is_in_place = first.kind == Kind::put && !first.data.empty();
  return is_in_place ? first.data : socket_.egress.keep(first.payload());
}

}  // namespace landfall
