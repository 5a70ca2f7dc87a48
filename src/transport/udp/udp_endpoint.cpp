#include "transport/udp/udp_endpoint.hpp"

#include <cstdlib>

#include "transport/udp/responder.hpp"

namespace landfall {
namespace {

int peers_of(const JobMap& job, int thread) {
  return thread == kRankSocket ? job.ranks : job.nodes;
}

/// As many as each node has of this kind, about.
std::uint64_t sockets_of(const JobMap& job, int thread) {
  return thread == kRankSocket ? divide_up(job.ranks, job.nodes) : job.lanes;
}

Credit credit_of(const JobMap& job, int thread) {
  const std::uint64_t share = Inflow::kFirstLimit / sockets_of(job, thread);
  const std::uint64_t limit = std::min(job.socket_bytes, share);
  return {limit, limit / 4 / peers_of(job, thread), std::min(share, kTrainCost),
          thread == kRankSocket};
}

CongestionWindow window_of(std::uint64_t first, const JobMap& job, int thread, Duration queueing) {
  // Ranks share one lane's, since they have many more connections, whose replies add up. Those
  // that share a core run one at a time, and each must get out a whole turn's worth.
  const std::uint64_t sockets = sockets_of(job, thread);
  const std::uint64_t sharers = thread == kRankSocket ? divide_up(sockets, job.crowding) : 1;
  return {first, kAmpleFlight / sharers, queueing, kNodeFlight / sockets};
}

Duration vote_ack_delay(const JobMap& job, Duration block_ack_delay) {
  const Duration among_few = job.small_step(std::min(job.nodes, kNodesPerVoteAck));
  return block_ack_delay * among_few.count() / job.small_step().count();
}

}  // namespace

UdpEndpoint::UdpEndpoint(const Node& node, Counts& counts, const Uplink& uplink, Config config)
    : node_(node),
      config_(std::move(config)),
      egress_(node, config_.self, config_.thread, counts, uplink),
      ingress_(node.job, config_.self, config_.thread, counts, egress_.probes()),
      queue_meter_(node.status, counts, uplink.fabric_mtu != 0),
      socket_{.egress = egress_,
              .counts = counts,
              .handler = *this,
              .credit = credit_of(node.job, config_.thread),
              .port_shares = PortShares(node.status.port_room),
              .link = {window_of(kFirstFlight / sockets_of(node.job, config_.thread), node.job,
                                 config_.thread, kLongUplinkQueue)},
              .first_window = window_of(kFirstFlight, node.job, config_.thread, kLongQueue),
              .first_number = config_.first_number,
              .block_ack_delay = node.job.small_step(),
              .vote_ack_delay = vote_ack_delay(node.job, node.job.small_step()),
              .notice_delay = node.job.small_step() / 4,
              .is_of_rank = config_.thread == kRankSocket,
              .may_race = config_.thread != kRankSocket || node.ranks.size() <= kMostRacingRanks,
              .stake_of = config_.stake_of},
      transit_(node.job.socket_bytes) {}

Connection& UdpEndpoint::connection(int peer) {
  if (std::ssize(by_peer_) <= peer) by_peer_.resize(peer + 1);
  if (by_peer_[peer] == nullptr)
    by_peer_[peer] = connections_.emplace_back(std::make_unique<Connection>(peer, socket_)).get();
  return *by_peer_[peer];
}

LeastTime& UdpEndpoint::least_round_trip(const Connection& to) const {
  return node_.status.round_trips[egress_.node_of(to.peer())];
}

StepTraffic& UdpEndpoint::step(RegionId id) {
  return steps_.try_emplace(id, id, socket_).first->second;
}

/// Call after any change to a step.
void UdpEndpoint::attend(RegionId id, StepTraffic& step) {
  if (step.is_over()) {
    if (step.is_attended) std::erase(attended_, &step);
    steps_.erase(id);
  } else if (step.needs_attention() && !std::exchange(step.is_attended, true)) {
    attended_.push_back(&step);
  }
}

void UdpEndpoint::open(RegionId id, int target, int targets, Region& region) {
  StepTraffic& opened = step(id);
  opened.open(target, targets, region);
  ++open_regions_;
  attend(id, opened);
}

void UdpEndpoint::write(RegionId id, const Block& block) {
  StepTraffic& written = steps_.at(id);
  written.write(connection(block.peer), block);
  attend(id, written);
}

void UdpEndpoint::close(RegionId id, int target, Closing closing) {
  if (is_retired_) return;
  end_train();
  StepTraffic& closed = steps_.at(id);
  closed.close(target, closing);
  --open_regions_;
  attend(id, closed);
  socket_.next_poll = socket_.now;  // Most timers have gone with the step.
}

void UdpEndpoint::send(int peer, Bytes message, LinkNeed need) {
  connection(peer).send_free({.kind = Kind::message,
                              .flags = 0,
                              .address = {.source = stamp_of(socket_.now)},
                              .owned = copy_of(message),
                              .need = need});
}

void UdpEndpoint::begin(Time now) {
  socket_.now = now;
  socket_.usual_round_trip = node_.status.usual_round_trip.load(std::memory_order_relaxed);
  socket_.block_ack_delay =
      std::max(node_.job.small_step(),
               std::min(kRoundTripsPerAck * socket_.usual_round_trip, kLongestAckDelay));
  socket_.vote_ack_delay = vote_ack_delay(node_.job, socket_.block_ack_delay);
  if (socket_.credit.needy().empty()) credit_stall_.restart(now);
  egress_.begin(now);
}

void UdpEndpoint::receive(Bytes bytes, Duration waited) {
  if (const std::optional<Datagram> datagram = check(bytes)) receive(*datagram, waited);
}

void UdpEndpoint::receive(const Datagram& datagram, Duration waited) {
  const Header& header = datagram.header;
  if (header.kind > Kind::probe) {
    if (header.kind != Kind::detour || !config_.on_detour) return socket_.counts.rejected.add();
    return config_.on_detour(header.sender, datagram.payload);
  }
  egress_.meter().on_receive(egress_.node_of(header.sender), header.feedback.route().rail,
                             sizeof header + datagram.payload.size());
  if (node_.job.rails > 1 && !egress_.is_on_fabric() &&
      (only_pads(header) || (header.kind <= Kind::reply && header.length > kSmallPayload)))
    speed_meter_.on_arrival(egress_.node_of(header.sender), header, socket_.now - waited);
  if (only_pads(header)) return;
  has_received_ = true;
  has_worked_ |= header.kind < Kind::ack;
  if (header.kind <= Kind::reply) {
    transit_.on_receive(datagram.payload.size());
    socket_.port_shares.on_data(datagram);
    unreported_bytes_ += sizeof header + datagram.payload.size();
    is_queued_ |= (header.feedback.flags & Feedback::kQueued) != 0;
  }
  const Arrival arrival{socket_.now - std::max(waited, Duration{}), socket_.now};
  queue_meter_.on_read(waited, socket_.now);
  measure(header, arrival.queued);
  if (follows(datagram) && train_.from->accept_follower(header, arrival)) {
    train_.step->land(datagram);
    train_.cost += cost_of(datagram);
    train_.first.flags |= header.flags;
    return;
  }
  end_train();
  on_heard(header);
  Connection& from = connection(header.sender);
  from.receive(datagram, arrival);
  if (header.kind >= Kind::message)
    least_round_trip(from).keep_least(from.path().least_round_trip());
}

/// Whether `datagram` says nothing but its number and place that the train's first has not said.
bool UdpEndpoint::follows(const Datagram& datagram) const {
  const Header& header = datagram.header;
  const Header& first = train_.first;
  return train_.from != nullptr && header.kind == Kind::put && header.sender == first.sender &&
         header.stamp == first.stamp && header.address.region == first.address.region &&
         ((header.flags ^ first.flags) & ~kFlagsOfLast) == 0 && header.feedback == first.feedback &&
         !datagram.payload.empty() && train_.step->is_open(header.address.target);
}

void UdpEndpoint::end_train() {
  Connection* from = std::exchange(train_.from, nullptr);
  const std::uint64_t cost = std::exchange(train_.cost, 0);
  if (cost == 0) return;
  train_.step->trade(*from, cost);
  attend(train_.step->id(), *train_.step);
  from->end_train(train_.first, cost);
}

void UdpEndpoint::measure(Bytes bytes, Time arrived) {
  if (const std::optional<Datagram> datagram = check(bytes)) measure(datagram->header, arrived);
}

void UdpEndpoint::measure(const Header& header, Time arrived) {
  // What tries a rail that is set aside waits in a queue that holds up nothing else.
  const bool is_trial = header.kind == Kind::probe && (header.flags & kFullProbe) == 0 &&
                        (header.flags & (kOnlyPads | kSeeksRoute)) != 0;
  if (header.kind == Kind::ack || is_trial) return;
  queue_meter_.on_arrival(header.sender, header.stamp, header.number, header.wall_stamp, arrived);
}

/// Asks the allocator only now and then, and for enough to leave a margin for the bookkeeping,
/// which cannot be refused.
bool UdpEndpoint::may_keep(std::size_t bytes) {
  constexpr std::size_t kBetweenAsks = 128 << 10;
  if (bytes > may_keep_bytes_) {
    void* volatile memory = std::malloc(4 * kBetweenAsks);
    if (memory == nullptr) return false;
    std::free(memory);
    may_keep_bytes_ = kBetweenAsks;
  }
  may_keep_bytes_ -= bytes;
  return true;
}

bool UdpEndpoint::is_valid(Connection& from, const Datagram& piece) {
  const Header& header = piece.header;
  if (header.address.target >= kMaxRanksPerNode) return false;
  if (header.address.region != 0) {
    if (config_.thread == kControl) return false;
    if (header.kind == Kind::put && (header.flags & kEager) != 0) {
      // An early block must be kept once it is acknowledged. One that is refused comes again.
      const auto found = steps_.find(header.address.region);
      const bool is_early = found == steps_.end() || !found->second.is_open(header.address.target);
      if (is_early && !may_keep(piece.payload.size())) return false;
    }
    return header.kind == Kind::put ? !piece.payload.empty() : header.kind >= Kind::ask;
  }
  if (header.kind == Kind::message) return config_.on_message != nullptr;
  if (config_.heaps == nullptr || header.kind > Kind::reply) return false;
  return header.kind == Kind::reply ? from.awaits(piece) : is_valid_request(piece, *config_.heaps);
}

void UdpEndpoint::serve(Connection& from, const Datagram& piece) {
  const Header& header = piece.header;
  if (const RegionId id = header.address.region; id != 0) {
    StepTraffic& addressed = step(id);
    addressed.receive(from, piece);
    if (header.kind == Kind::put && (header.flags & kOrdered) == 0 &&
        addressed.is_open(header.address.target))
      train_ = {&from, &addressed, header};
    attend(id, addressed);
  } else if (header.kind == Kind::message) {
    const bool is_whole = config_.on_message(from.peer(), piece.payload);
    (is_whole ? socket_.counts.control_messages : socket_.counts.rejected).add();
  } else if (header.kind == Kind::reply) {
    from.receive_reply(piece);
  } else {
    serve_request(piece, *config_.heaps, from, egress_.max_payload(from.peer()));
  }
}

bool UdpEndpoint::finish(bool hurry) {
  end_train();
  for (const auto& [peer, report] : speed_meter_.take_reports()) connection(peer).send_ack(report);
  review_inflow();
  // A fabric does not pass the port's queue as datagrams do.
  if (has_received_ && !egress_.is_on_fabric())
    socket_.port_shares.review(socket_.credit, transit_.on_wire());
  grant();
  poll(hurry);
  std::erase_if(attended_, [&](StepTraffic* step) {
    step->advance();
    // Its last notice may have been all that was left of it.
    if (step->is_over()) return steps_.erase(step->id()) != 0;
    step->is_attended = step->needs_attention();
    return !step->is_attended;
  });
  const bool has_sent = take_turns();
  has_received_ = false;
  // A peer that has just been told of a smaller standing credit may need a grant in its place.
  const bool has_granted = grant();
  probe_stalls();
  if (config_.thread == kControl) seek_routes();
  // In whole pages, so that a small put costs no write to shared memory.
  outflow_.set(node_.status.outflow,
               static_cast<std::int64_t>(socket_.one_sided_out / 4096 * 4096));
  return std::exchange(has_worked_, false) || has_sent || has_granted;
}

bool UdpEndpoint::grant() {
  Credit& credit = socket_.credit;
  // What trades have lent since the last grant may well be in a queue, so that must drain first.
  if (credit_stall_.is_proven(socket_.link.newest_echo) && credit.stop_trades())
    credit_stall_.restart(socket_.now);
  for (bool has_granted = false;; has_granted = true) {
    const Credit::Account* account = credit.grant();
    if (account == nullptr)
      account = credit.overdraw(credit_stall_.is_proven(socket_.link.newest_echo));
    if (account == nullptr) return has_granted;
    credit_stall_.restart(socket_.now);
    connection(account->peer).on_grant();
  }
}

/// Where peers wait for credit or the window and nothing moves, no answer would come by itself.
void UdpEndpoint::probe_stalls() {
  stall_probe_at_ = kNever;
  const auto probe = [&](Stall& stall, std::size_t waiting, auto connection_at) {
    if (waiting == 0 || stall.is_proven(socket_.link.newest_echo)) return;
    if (stall.probe_at() <= socket_.now)
      connection_at(stall.take_probe(socket_.now, waiting))->ask_for_echo();
    stall_probe_at_ = std::min(stall_probe_at_, stall.probe_at());
  };
  Queue<Credit::Account*>& needy = socket_.credit.needy();
  probe(credit_stall_, needy.size(), [&](std::size_t i) { return &connection(needy[i]->peer); });
  probe(socket_.link.stall, refused_.size(), [&](std::size_t i) { return refused_[i]; });
}

void UdpEndpoint::on_heard(const Header& header) {
  if (egress_.is_on_fabric()) return;
  Links& links = node_.status.links[egress_.node_of(header.sender)];
  links.rails[header.feedback.route().rail].on_heard(socket_.now);
}

/// Nothing acknowledges a heartbeat, so a node that goes unheard must ask whether its flows live.
void UdpEndpoint::seek_routes() {
  if (!node_.job.may_have_many_paths || !node_.status.is_unheard.load() || socket_.now < seek_at_)
    return;
  seek_at_ = socket_.now + kSeekPeriod;
  if (const std::optional<int> peer = egress_.known_peer_after(sought_peer_))
    connection(sought_peer_ = *peer).seek_route(kHearsNothing);
}

/// What may be on its way here must fit this socket, and drain from the node's link in time.
void UdpEndpoint::review_inflow() {
  Inflow& inflow = node_.status.inflow;
  // Only arrivals change the limit, so a pass that nothing has prompted finds no grant to make.
  if (!has_received_) return transit_.on_empty_socket();
  if (unreported_bytes_ == 0) return;
  if (!std::exchange(has_joined_inflow_, true)) inflow.join();
  if (unreported_bytes_ >= inflow.least_report() || is_queued_)
    inflow.add(std::exchange(unreported_bytes_, 0), std::exchange(is_queued_, false), socket_.now);
  if (transit_.is_due(socket_.now)) {
    LeastTime best;
    Duration sum{};
    Duration answer_times{};
    int paths = 0;
    for (const auto& each : connections_) {
      // A socket that only receives cannot time its paths, but the node's votes have.
      best.keep_least(least_round_trip(*each).get());
      if (each->path().least_round_trip() == Duration::max()) continue;
      best.keep_least(each->path().least_round_trip());
      sum += each->path().round_trip();
      answer_times += each->path().answer_time();
      ++paths;
    }
    paths = std::max(paths, 1);
    in_transit_ = transit_.estimate(socket_.now, best.get(), sum / paths);
    node_.status.usual_round_trip.store(answer_times / paths, std::memory_order_relaxed);
    review_nap();
  }
  const std::uint64_t share = inflow.share() + kLongPathGain * transit_.on_wire();
  socket_.credit.set_limit(std::min(node_.job.socket_bytes + in_transit_, share));
}

void UdpEndpoint::review_nap() {
  Duration in_network{};
  int paths = 0;
  for (const auto& each : connections_) {
    in_network += each->path().in_network();
    paths += each->path().in_network() != Duration{} ? 1 : 0;
  }
  // A lane that has lost its core in the middle of a pass seems far away too.
  const bool is_far =
      in_network > paths * kLeastWayToNap && (!socket_.shares_core || is_link_bound());
  // What a round trip brings may be far more than the socket holds.
  const auto sockets_full = static_cast<int>(1 + in_transit_ / node_.job.socket_bytes);
  const Duration nap = socket_.usual_round_trip / std::max(kNapsPerRoundTrip, 4 * sockets_full);
  longest_nap_ = is_far ? std::min(nap, kLongestNap) : Duration{};
}

void UdpEndpoint::poll(bool hurry) {
  if (socket_.now < socket_.next_poll && !hurry) return;
  ingress_.forget([&](const Header& fragment) {
    return fragment.kind < Kind::ack && connection(fragment.sender).has_received(fragment.number);
  });
  egress_.probes().on_poll(std::exchange(socket_.next_poll, kNever), socket_.now);
  for (std::size_t i = 0; i < connections_.size(); ++i) {
    if (hurry || socket_.deadlines[i] <= socket_.now) connections_[i]->poll(hurry);
    socket_.next_poll = std::min(socket_.next_poll, socket_.deadlines[i]);
  }
  socket_.next_poll = std::max(socket_.next_poll, socket_.now + kTimerGrain);
}

bool UdpEndpoint::take_turns() {
  Queue<Connection*>& rotation = socket_.rotation;
  std::size_t sent = 0;
  socket_.has_losses = false;
  socket_.next_paced_turn = kNever;
  // An overloaded link drops what follows a large datagram, which must not always be the same
  // peer's.
  if (egress_.pacer().rate() != 0 && !rotation.empty())
    std::swap(rotation.front(), rotation[egress_.random().next() % rotation.size()]);
  put_longest_refused_first();
  if (egress_.pacer().rate() != 0) put_half_resent_first();
  for (std::size_t blocked = 0; blocked < rotation.size();) {
    if (sent >= kSendBytesPerPass) {
      for (std::size_t i = 0; i < rotation.size(); ++i)
        socket_.has_losses |= rotation[i]->has_losses();
      break;
    }
    const std::size_t others = rotation.size() - 1;
    const std::size_t bytes = rotation.pop()->take_turn();
    sent += bytes;
    blocked = bytes != 0 ? 0 : blocked + (rotation.size() - others);
  }
  refused_.clear();
  for (std::size_t i = 0; i < rotation.size(); ++i) {
    if (rotation[i]->refused_at() != kNever) refused_.push_back(rotation[i]);
  }
  return sent != 0;
}

/// Turns that need no window move the rotation too, and could always leave the same one in front.
void UdpEndpoint::put_longest_refused_first() {
  const auto longest = std::ranges::min_element(refused_, {}, &Connection::refused_at);
  if (longest == refused_.end() || (*longest)->refused_at() > socket_.now - kTurnPatience) return;
  Queue<Connection*>& rotation = socket_.rotation;
  // The others keep their order.
  for (std::size_t i = 1; rotation.front() != *longest; ++i)
    std::swap(rotation.front(), rotation[i]);
}

/// Only whole pieces are acknowledged. If all peers took turns, the pacer would long learn nothing.
void UdpEndpoint::put_half_resent_first() {
  Queue<Connection*>& rotation = socket_.rotation;
  for (std::size_t i = 0; i < rotation.size(); ++i) {
    if (rotation[i]->is_amid_piece()) return std::swap(rotation.front(), rotation[i]);
  }
}

Time UdpEndpoint::deadline() const {
  Time deadline =
      std::min({socket_.next_poll, socket_.next_paced_turn, stall_probe_at_, egress_.deadline()});
  for (const StepTraffic* step : attended_) deadline = std::min(deadline, step->deadline());
  return deadline;
}

Unanswered UdpEndpoint::longest_wait() const {
  const Duration inherited = node_.job.silence / 3;  // The rest is the time that P7 promises.
  Unanswered longest;
  for (std::size_t i = 0; i < connections_.size(); ++i) {
    const Duration silence =
        socket_.deadlines[i] == kNever ? Duration{} : connections_[i]->silence_in_need(inherited);
    if (silence != Duration{})
      longest.keep_longer({socket_.now - silence, connections_[i]->peer()});
  }
  return longest;
}

void UdpEndpoint::show_delays() const {
  const Duration limit = node_.job.silence;
  for (std::size_t i = 0; i < connections_.size(); ++i) {
    if (socket_.deadlines[i] == kNever) continue;
    const Connection& each = *connections_[i];
    if (each.silence() > limit / 3 && each.stake() != Stake::needed)
      node_.status.is_unanswered[egress_.node_of(each.peer())].store(true);
    if (each.age_of_messages() > limit && each.stake() >= Stake::missed_vote)
      node_.status.sends_overdue_vote.store(true);
  }
}

std::vector<int> UdpEndpoint::awaited() const {
  std::vector<int> peers;
  for (const auto& each : connections_) {
    if (each->has_unacknowledged()) peers.push_back(each->peer());
  }
  return peers;
}

}  // namespace landfall
