#include "failure/control.hpp"

#include <utility>

#include "failure/contacts.hpp"
#include "failure/diagnosis.hpp"

namespace landfall {
namespace {

/// How long an engine that needs nothing more stays, to repeat an acknowledgment that was lost.
constexpr Duration kLinger = std::chrono::milliseconds(10);

/// It delays an alarm by this much on each hop.
constexpr Duration kNap = std::chrono::milliseconds(25);

/// A member that takes part floods more often than this.
constexpr Duration kLongestFloodGap = std::chrono::milliseconds(150);
/// A full port may drop so many floods of a member in a row.
constexpr int kFloodsOfALull = 10;
/// Members that answer so soon are behind no queue, whatever their heartbeats showed a moment ago.
constexpr Duration kQuickEcho = std::chrono::milliseconds(50);

/// Heartbeats and alarms must pass a path that drops large datagrams.
/// Only the commit of the very largest reductions is larger, and travels in fragments.
constexpr std::size_t kLargestPayload = max_payload(kSmallestMtu);

}  // namespace

Control::Control(const Node& node, const Uplink& uplink, Time now, std::uint64_t first_number)
    : node_(node),
      limits_(node.job.silence),
      contacts_(contacts_of(node.index, node.job.nodes)),
      counts_(node.status.threads[kControl].counts),
      endpoint_(node, counts_, uplink,
                {node.index, kControl, first_number, nullptr,
                 [this](int peer, Bytes message) { return on_leaving(peer, message); }}),
      queue_meter_(node.status, counts_),
      overflow_meter_(node.job.nodes),
      ledger_(node),
      lease_(node, now),
      agreement_(node.job, node.index, kLargestPayload),
      jitter_(hash_of(node.index)),
      now_(now),
      next_beat_(now) {}

void Control::begin(Time now) {
  now_ = now;
  endpoint_.begin(now);
  lease_.look(now);
  if (!agreement_.raised() || agreement_.has_joined()) return;
  // After the halt: see vote_log.hpp. It is a pass later, so that simulated ranks run in between.
  read_logs();
  agreement_.join(ledger_.undecided());
  for (const StepId& id : ledger_.undecided()) agreement_.date(id, ledger_.date_of_vote(id));
}

void Control::receive(Bytes bytes, Duration waited) {
  if (halted()) return;

  const std::optional<Datagram> datagram = endpoint_.check(bytes);
  if (!datagram) return;
  const auto& [header, payload] = *datagram;
  const int sender = header.sender;
  if (header.kind == Kind::status) {
    if (passenger_ != nullptr && !agreement_.raised()) passenger_->receive(sender, payload);
    return;
  }
  if (header.kind == Kind::inquiry) {
    if (!inquiries_.receive(payload)) counts_.rejected.add();
    return;
  }
  const Time arrived = now_ - waited;
  waited = std::max(waited, Duration{});
  if (header.kind == Kind::heartbeat || header.kind == Kind::alarm) {
    const Duration held = std::chrono::microseconds(header.address.source);
    queue_meter_.on_read(waited, now_);
    const Duration delay = queue_meter_.on_arrival(sender, header.stamp, header.address.region,
                                                   header.wall_stamp, arrived, held);
    heard_at_ = now_;
    // A stray has no delay. After a pause of this engine, strays seem to be in order, since its
    // full socket has dropped their successors.
    Duration queueing = queue_meter_.queueing(sender);
    if (delay == Duration{} || queueing > lease_.vitals().since_own_outage()) queueing = {};
    overflow_meter_.on_arrival(sender, {header.address.region, header.address.offset}, queueing,
                               now_);
    if (header.kind == Kind::alarm) {
      on_alarm(sender, payload, delay, header.number);
    } else if (!lease_.on_heartbeat(sender, payload,
                                    {waited, held, queue_meter_.is_in_hole(sender)})) {
      return counts_.rejected.add();
    } else if (agreement_.raised()) {
      agreement_.on_heartbeat(sender, now_);
    }
    if (agreement_.raised()) agreement_.on_queueing(sender, queueing);
    return;
  }
  // An alarmed engine takes in no decision but through the verdict, which all survivors share. But
  // on a slow network a node may have left before the alarm could reach it.
  if (agreement_.raised() && !is_slow()) return;
  if (datagram->header.kind == Kind::obituary) {
    if (!payload.empty() && !on_leaving(sender, payload)) counts_.rejected.add();
    if (payload.empty() && !leaving_ && !agreement_.raised())
      raise(blame_dead_engine(node_.job, sender));
    return;
  }
  endpoint_.receive(*datagram, waited);
}

void Control::post(Kind kind, std::span<const int> nodes, Bytes payload, int mtu) {
  const Bytes kept = egress_.keep(payload);
  ++posted_;
  const bool is_small = kind == Kind::heartbeat || payload.size() <= sizeof(Heartbeat::Head);
  for (const int node : nodes) {
    Header header{.kind = kind, .number = posted_};
    if (kind == Kind::heartbeat || kind == Kind::alarm) {
      const OverflowMeter::Tally tally = overflow_meter_.count(node, is_small);
      header.address = {.region = tally.all, .offset = tally.small};
    }
    egress_.send(node, header, kept, mtu);
  }
}

Outgoing Control::as_it_leaves(Outgoing datagram, Time now) {
  Header& header = datagram.header;
  if (header.kind == Kind::heartbeat || header.kind == Kind::alarm)
    header.address.source = stamp_of(now) - header.stamp;
  return datagram;
}

bool Control::on_leaving(int node, Bytes message) {
  const std::optional<VoteMessage> decision = VoteMessage::read(message);
  if (!decision || !decision->commits() || decision->header.arguments.operation != Operation::leave)
    return false;
  know_of_leaving_.insert(node);
  on_decision(*decision);
  return true;
}

void Control::read_logs() {
  ledger_.read_logs([this](const VoteMessage& decision) { on_decision(decision); });
  ledger_.date_later_votes(lease_.passed_by_all());
}

void Control::on_decision(const VoteMessage& decision) {
  agreement_.remember(decision, vote_time_, lease_.clock().now());
  if (!decision.commits()) return;
  const Operation operation = decision.header.arguments.operation;
  if (operation == Operation::join) lease_.end_start_up();
  if (operation != Operation::leave || leaving_) return;
  // Nobody stays to be asked, so the last decision also takes the routes of an alarm.
  leaving_ = decision;
  since_leaving_.heard(now_);
  std::vector<std::byte> message;
  decision.write(message);
  for (const int contact : contacts_) endpoint_.send(contact, message);
}

void Control::on_alarm(int sender, Bytes alarm, Duration delay, std::uint64_t number) {
  if (!agreement_.raised()) {
    const std::optional<Cause> cause = agreement_.cause_in(alarm);
    if (!cause) return counts_.rejected.add();
    raise(*cause);
  }
  agreement_.receive(sender, alarm, now_, delay, number);
}

bool Control::finish() {
  if (halted()) return false;
  if (!agreement_.raised()) read_logs();
  if (now_ >= next_beat_) {
    beat();
  } else if (now_ >= next_urgent_beat_ && lease_.is_unheard()) {
    beat_urgently();
  } else if (node_.status.is_unheard.load() && !lease_.is_unheard()) {
    show_age();  // Ranks would count on from the old age, if the engine were paused now.
  }
  if (now_ >= next_half_beat_) {
    next_half_beat_ = kNever;
    send_heartbeat(contacts_);
  }
  if (!is_choked()) send_heartbeat(lease_.take_askers());
  if (!agreement_.raised() && !leaving_) {
    if (const std::optional<Cause> cause = diagnose(node_, lease_)) raise(*cause);
  }
  if (agreement_.raised()) {
    settle();
    return !agreement_.has_joined();
  }
  allow_votes();
  if (passenger_ != nullptr) passenger_->send(egress_);
  endpoint_.finish(leaving_.has_value());
  if (leaving_) take_leave();
  return false;
}

void Control::beat() {
  // Early enough for the news to spread before anybody would take a link for dead.
  Duration longest = ledger_.longest_doubt(now_, lease_.other_node_is_undecided());
  for (const LocalRank& rank : node_.ranks)
    longest = std::max(longest, rank.queues->halo_wait.load());
  lease_.beat(longest > node_.job.silence / 2);
  lease_.renew_sign_of_life();
  if (is_choked()) {
    beat_sparingly();
  } else {
    // A full port drops the end of a burst, and a node that is always there would hear nobody.
    if (!contacts_.empty()) std::rotate(contacts_.begin(), contacts_.begin() + 1, contacts_.end());
    send_heartbeat(contacts_);
    send_heartbeat(lease_.strangers());
  }
  show_age();
  // Engines that beat in step would lose the same heartbeats in a shared queue each time.
  next_beat_ = now_ + kBeatPeriod * static_cast<int>(100 + jitter_.next() % 11) / 100;
  if (agreement_.raised()) return;
  forget_old_decisions();
  if (++beats_ % 2 == 0) inquire();  // With each beat they could fill a slow port.
  const bool may_hurry = !is_slow() && !overflow_meter_.overflow(now_);
  for (const int contact : contacts_)
    node_.status.loses_heartbeats[contact].store(may_hurry && lease_.loses_heartbeats(contact));
  if (may_hurry && lease_.is_beside_dead_link()) next_half_beat_ = now_ + kBeatPeriod / 2;
}

void Control::inquire() {
  const Time now = lease_.clock().now();
  for (int node = 0; node < node_.job.nodes; ++node) {
    std::atomic<bool>& is_unanswered = node_.status.is_unanswered[node];
    if (!is_unanswered.load()) continue;
    is_unanswered.store(false);
    if (lease_.should_answer(node) && !overflow_meter_.overflow(now_)) inquiries_.ask(node, now);
  }
  // Steps that only pass would fill the filter.
  if (inquiries_.ask_this_node())
    inquiries_.answer(ledger_.open_steps(now_, node_.job.silence / 6), now);
  for (const auto& part : inquiries_.beat(now, kLargestPayload))
    post(Kind::inquiry, contacts_, part);
}

/// The heartbeats alone can fill a slow port, so they keep to the floods' pace, one node at a time.
void Control::beat_sparingly() {
  if (now_ < next_choked_beat_) return;
  next_choked_beat_ = now_ + agreement_.pace().period();
  std::vector<int> nodes = lease_.strangers();
  nodes.insert(nodes.end(), contacts_.begin(), contacts_.end());
  send_heartbeat({&nodes[choked_beats_++ % nodes.size()], 1});
}

/// A vote takes at most ten rounds, and each gives up after the silence limit. But a rank that does
/// not read its socket is waited for without end, and so is an overloaded network, so that time
/// does not count.
void Control::forget_old_decisions() {
  const Time now = lease_.clock().now();
  const Duration passed = now - std::exchange(last_beat_, now);
  if (!lease_.may_hold_up_a_vote(overflow_meter_.overflow(now_).has_value())) vote_time_ += passed;
  agreement_.forget_older_than(vote_time_ - 12 * (node_.job.silence + lease_.queue()));
}

/// Asks one contact after another, which at most doubles the heartbeats of a large job.
void Control::beat_urgently() {
  next_urgent_beat_ = now_ + kUrgentBeatPeriod;
  if (lease_.renew_sign_of_life() || contacts_.empty()) {
    send_heartbeat(contacts_);
  } else {
    send_heartbeat({&contacts_[urgent_beats_++ % contacts_.size()], 1});
  }
  show_age();
}

void Control::send_heartbeat(std::span<const int> nodes) {
  if (nodes.empty()) return;
  for (const auto& part : lease_.heartbeat(kLargestPayload)) post(Kind::heartbeat, nodes, part);
  if (!leaving_) return;
  // A moment between two cuts may be enough for a heartbeat, but not for a probe and a resend.
  std::vector<std::byte> decision;
  leaving_->write(decision);
  post(Kind::obituary, nodes, decision);
}

/// A member that answers, but learns nothing in several round trips, is not getting the steps.
bool Control::has_lost_patience() const {
  const Duration silence = node_.job.silence;
  const Duration patience =
      std::max(is_slow() ? silence : Duration{}, agreement_.pace().stretched(silence / 3));
  return now_ - agreement_.changed_at() > patience + 4 * lease_.queue();
}

/// Until the others fall silent, a missing echo does not show that they have settled without us.
bool Control::awaits_echo() const {
  return is_slow() && !has_lost_patience() && now_ - heard_at_ < longest_gap() &&
         agreement_.awaits_echo();
}

/// Where the deadline and a decision that is still on its way conflict, the error waits.
bool Control::awaits_news() const {
  if (!agreement_.raised()) return false;
  if (has_lost_patience()) return false;
  if (awaits_echo()) return true;
  const FloodPace& pace = agreement_.pace();
  // Once the queue has drained, a member that stays silent for longer than is harmless is lost.
  const Duration lull = std::max(kFloodsOfALull * pace.period(),
                                 std::min(kFloodsOfALull * pace.slowest(), limits_.harmless));
  if (is_choked() && now_ - agreement_.progressed_at() < lull + 2 * agreement_.lag()) return true;
  // Under loss the alarm may come only with the lease, which leaves less than a round trip.
  const bool was_heard = lease_.age(node_.index) < limits_.harmless;
  if (was_heard && !agreement_.is_heard() && now_ - raised_at_ < kLongestGap) return true;
  // The floods themselves may have built a queue, and what matters may be at its end.
  const bool is_late = lease_.overload().has_late_arrivals();
  const Duration stalled =
      now_ - std::max(agreement_.progressed_at(), is_late ? agreement_.differed_at() : Time{});
  if (!is_slow()) return stalled < kLongestFloodGap + agreement_.lag();
  if (!agreement_.has_use_for_news()) return stalled < kLongestFloodGap;
  return std::min(stalled, lease_.time_without_news()) < longest_gap();
}

/// A verdict that stands is repeated only so that the others end sooner, which is no reason to make
/// this node's error late.
bool Control::has_no_time_to_linger() const {
  return agreement_.is_final() && !is_slow() && !is_choked() && deadline_age() >= limits_.verdict;
}

/// Over a distance the alarm comes too late to leave time for an engine that waits for a core.
Duration Control::longest_gap() const {
  return std::max(kLongestGap,
                  lease_.slowness() == Slowness::distant ? limits_.starvation : Duration{});
}

/// A crash raises the alarm seconds before a silence would. Its verdict need not use all that time
/// to wait for a member that has died, as the victim's engine does if the whole machine is dying.
/// It keeps at least half. Nodes whose alarms come within 1.3 s of the crash get the same deadline.
Duration Control::head_start() const {
  if (age_at_alarm_ >= limits_.verdict / 2 || is_slow() || is_choked()) return {};
  return std::min(limits_.verdict / 2 - age_at_alarm_, limits_.starvation);
}

Duration Control::verdict_age() const {
  return std::min(deadline_age(), awaits_news() ? limits_.lease : Duration::max());
}

/// The fault may be a path that drops all but small datagrams. Fragments are lost more easily, so
/// a verdict that brings no news tries them and whole datagrams in turn.
int Control::alarm_mtu() const {
  const Duration turn = agreement_.pace().stretched(kLongestFloodGap) + 2 * lease_.queue();
  return (now_ - agreement_.changed_at()) / turn % 2 == 0 ? kSmallestMtu
                                                          : VerdictSender::kLastResortMtu;
}

void Control::show_age() {
  shown_age_ = verdict_age();
  const Duration age = shown_age_ - head_start() - (longest_gap() - kLongestGap);
  node_.status.beat.store({static_cast<std::uint16_t>(node_.status.beat.load().count + 1),
                           static_cast<std::uint16_t>(lease_.stalest()),
                           static_cast<std::uint32_t>(std::clamp<std::int64_t>(
                               age / std::chrono::milliseconds(1), 0, UINT32_MAX))});
  node_.status.is_unheard.store(lease_.is_unheard());
}

void Control::allow_votes() {
  const Time until = lease_.votes_until();
  const Time before = node_.status.votes_until.exchange(until);
  if (before == Time{} || before >= now_ || until < now_) return;
  node_.waker.wake_thread(kTellersLane);
  wake_ranks();
}

void Control::wake_ranks() const {
  for (const LocalRank& rank : node_.ranks) node_.waker.wake_rank(rank.queues->caller_bell);
}

void Control::raise(const Cause& cause) {
  node_.status.first_cause.offer(cause);
  node_.halt_lanes();
  raised_at_ = now_;
  std::vector<int> in_touch = lease_.in_touch_within(limits_.harmless);
  if (overflow_meter_.overflow(now_) > limits_.starvation) {
    // A port that drops from so long a queue may have hidden any node for seconds.
    for (int node = 0; node < node_.job.nodes; ++node) {
      if (node != cause.node) in_touch.push_back(node);
    }
  }
  // The verdict would wait for a dead engine until its deadline.
  if (cause.code == Code::engine_lost) std::erase(in_touch, cause.node);
  agreement_.raise(cause, in_touch, now_);
  lease_.halt(cause);
  age_at_alarm_ = std::max(lease_.oldest_age(), Duration{});
}

void Control::settle() {
  if (const std::optional<Duration> queueing = overflow_meter_.overflow(now_);
      queueing && !is_choked())
    agreement_.choke(*queueing);
  const Duration age = verdict_age();
  // Ranks would count on from the old age, and give up on a verdict that has just been put off.
  if (age < shown_age_ && shown_age_ > limits_.lease) show_age();
  is_near_deadline_ |= age >= limits_.last_news;
  // On a slow network every member is late, and a question and its answer take too long.
  agreement_.refuse_latecomers(is_near_deadline_ && !is_slow() && !is_choked());
  // A verdict that waits for a dead member must not get these as news just before its deadline.
  if (is_near_deadline_ || now_ - raised_at_ >= limits_.starvation)
    agreement_.volunteer(VerdictSender::kFewSteps);
  // If the queue has drained, asking is quick, and all the decisions would only build it again.
  const bool is_asking_slow = is_slow() && now_ - raised_at_ >= kLongestFloodGap;
  const bool is_far = lease_.slowness() == Slowness::distant && now_ - raised_at_ >= kQuickEcho &&
                      !agreement_.is_heard_by_all();
  if (is_far || (is_near_deadline_ && is_asking_slow))
    agreement_.volunteer(FailureAgreement::kManySteps);
  agreement_.spare_the_network(lease_.overload().long_queue() != Duration{});
  agreement_.set_distant(lease_.slowness() == Slowness::distant);
  // No news is on its way, and 0.2 s are left for the signatures to spread.
  if (age > limits_.lease) agreement_.sign();
  const FailureAgreement::Send send = [&](int node, Bytes alarm) {
    post(Kind::alarm, {&node, 1}, alarm, alarm_mtu());
  };
  // P6 does not bind a node that was paused. Its floods would only put off the others' errors, and
  // they cannot tell it from one whose datagrams were lost. So it says nothing but its last word.
  is_latecomer_ |= lease_.vitals().last_stall() > limits_.starvation && !is_slow() &&
                   deadline_age() >= limits_.last_news;
  const bool stands = (!is_latecomer_ || settled_at_ != kNever) && agreement_.poll(now_, send);
  if (settled_at_ == kNever) {
    if (!agreement_.has_joined()) return;
    // Without an echo, this node would drop a decision that the others have taken from it.
    const bool settles =
        ((stands || has_no_time_to_linger()) && (agreement_.is_left_out() || !awaits_echo())) ||
        age >= limits_.verdict || is_latecomer_;
    // An engine that is heard drops no decision. Its ranks need them if it is late at the deadline.
    if (settles ||
        (is_near_deadline_ && agreement_.is_heard() && !std::exchange(has_published_, true)))
      ledger_.publish_verdict(agreement_.decisions());
    if (!settles) return;
    // The others may have left by it, and only a deaf node's doubt be there to follow.
    if (leaving_) ledger_.publish_verdict({&*leaving_, 1});
    settled_at_ = now_;
    node_.status.is_agreed.store(agreement_.is_agreed());
    agreement_.withdraw(send);
  }
  for (int lane = 0; lane < node_.job.lanes; ++lane) {
    if (node_.status.threads[lane].halted.load() != 0) continue;
    if (now_ - settled_at_ > kLongestGap) node_.status.engine_must_die.store(1);
    return;
  }
  node_.status.cause = agreement_.cause();
  end(NodeStatus::Ending::failed);
}

void Control::take_leave() {
  const bool all_know = std::ranges::all_of(endpoint_.awaited(), [&](int node) {
    return know_of_leaving_.contains(node) || lease_.age_while_heard(node) >= limits_.hearsay;
  });
  if (all_know || lease_.oldest_age() >= limits_.verdict ||
      since_leaving_.look(now_) >= node_.job.silence + lease_.queue()) {
    leave_at_ = std::min(leave_at_, now_ + (node_.job.nodes == 1 ? Duration{} : kLinger));
  }
  if (now_ < leave_at_) return;
  node_.halt_lanes();
  ledger_.publish_verdict({&*leaving_, 1});
  end(NodeStatus::Ending::left);
}

void Control::end(NodeStatus::Ending ending) {
  node_.status.ending.store(ending);
  wake_ranks();
}

Duration Control::nap() const {
  if (passenger_ != nullptr && passenger_->awaits_answers()) return {};
  const bool is_calm = !lease_.is_unheard() && !lease_.misses_a_contact();
  return is_calm && !agreement_.raised() && !leaving_ ? kNap : Duration{};
}

Time Control::deadline() const {
  if (halted()) return kNever;
  const Time protocol =
      agreement_.raised() ? agreement_.deadline() : std::min(endpoint_.deadline(), leave_at_);
  const Time urgent = lease_.is_unheard() ? next_urgent_beat_ : kNever;
  return std::min({next_beat_, next_half_beat_, urgent, egress_.deadline(), protocol});
}

}  // namespace landfall
