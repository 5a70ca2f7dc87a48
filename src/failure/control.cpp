#include "failure/control.hpp"

#include <utility>

#include "failure/neighbours.hpp"

namespace landfall {
namespace {

/// How long an engine that needs nothing more stays, to repeat an acknowledgment that was lost.
constexpr Duration kLinger = std::chrono::milliseconds(10);

/// It delays an alarm by this much on each hop.
constexpr Duration kNap = std::chrono::milliseconds(25);

}  // namespace

Control::Control(const Node& node, const Uplink& uplink, Time now, std::uint64_t first_number)
    : node_(node),
      counts_(node.status.threads[kControl].counts),
      egress_(node, kControl, uplink),
      ingress_(node.job, node.index, kControl, counts_, egress_.probes()),
      links_(egress_, counts_, first_number),
      ledger_(node),
      detector_(node, egress_, now),
      agreement_(node, egress_),
      jitter_(hash_of(node.index)),
      now_(now),
      next_beat_(now) {}

void Control::begin(Time now) {
  now_ = now;
  egress_.begin(now);
  if (!std::exchange(has_just_halted_, false)) return;
  read_logs();  // After the halt: see vote_log.hpp.
  for (const StepId& id : ledger_.undecided()) agreement_.ask(id);
}

void Control::receive(Bytes bytes) {
  if (halted()) return;

  const std::optional<Datagram> datagram = ingress_.open(bytes);
  if (!datagram) return;
  if (datagram->header.kind == Kind::alarm) return on_alarm(*datagram);
  // An alarmed engine takes in no decision but through the verdict, which all survivors share.
  if (agreement_.raised()) return;
  if (datagram->header.kind == Kind::heartbeat) {
    if (!detector_.on_heartbeat(*datagram, now_)) counts_.rejected.add();
    return;
  }
  links_.receive(*datagram, now_,
                 [&](Bytes message) { return on_leaving(datagram->header.node, message); });
}

bool Control::on_leaving(int node, Bytes message) {
  const std::optional<VoteMessage> decision = VoteMessage::read(message);
  if (!decision || !decision->commits() || decision->ballot.arguments.operation != Operation::leave)
    return false;
  know_of_leaving_.insert(node);
  on_commit(*decision);
  return true;
}

void Control::read_logs() {
  ledger_.read_logs([this](const VoteMessage& decision) { on_commit(decision); });
}

void Control::on_commit(const VoteMessage& decision) {
  agreement_.remember(decision, now_);
  const Operation operation = decision.ballot.arguments.operation;
  if (operation == Operation::join) detector_.on_joined(now_);
  if (operation != Operation::leave || leaving_) return;
  // Nobody stays to be asked, so the last decision also takes the routes of an alarm.
  leaving_ = decision;
  left_at_ = now_;
  since_leaving_.heard(now_);
  std::vector<std::byte> message;
  decision.write(message);
  for (const int neighbour : neighbours_of(node_.index, node_.job.nodes)) {
    links_.send(neighbour, message, now_);
  }
}

void Control::on_alarm(const Datagram& alarm) {
  if (!agreement_.raised()) {
    const std::optional<Cause> cause = FailureAgreement::cause_in(alarm);
    if (!cause) return counts_.rejected.add();
    raise(*cause);
  }
  agreement_.receive(alarm);
}

bool Control::finish() {
  if (halted()) return false;
  if (!agreement_.raised()) read_logs();
  watch();
  if (agreement_.raised()) {
    settle();
    return has_just_halted_;
  }
  links_.poll(now_, leaving_.has_value());
  if (leaving_) take_leave();
  return false;
}

void Control::watch() {
  std::optional<Cause> failure = agreement_.raised() ? std::nullopt : detector_.announced_failure();
  if (now_ >= next_beat_) {
    // Engines that beat in step would lose the same heartbeats in a shared queue each time.
    next_beat_ = now_ + kBeatPeriod * static_cast<int>(100 + jitter_.next() % 11) / 100;
    if (!failure && !agreement_.raised()) failure = detector_.beat(now_);
    detector_.show_beat(now_, left_at_);
    if (agreement_.raised()) return;
    agreement_.forget_old(now_);
  }
  if (failure && !leaving_) raise(*failure);
}

void Control::raise(const Cause& cause) {
  node_.status.first_cause.offer(cause);
  node_.halt_lanes();
  has_just_halted_ = true;
  agreement_.raise(cause, now_);
}

void Control::settle() {
  // A short settling is better than none, which is what ranks have once they give up.
  if ((!agreement_.poll(now_) && !detector_.is_overdue()) || has_just_halted_) return;
  if (settled_at_ == kNever) {
    settled_at_ = now_;
    ledger_.publish_verdict(agreement_.commits());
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
  const bool all_know = std::ranges::all_of(links_.awaited(), [&](int node) {
    return know_of_leaving_.contains(node) || detector_.has_lost(node);
  });
  if (all_know || detector_.is_overdue() || since_leaving_.look(now_) >= node_.job.silence) {
    leave_at_ = std::min(leave_at_, now_ + (node_.job.nodes == 1 ? Duration{} : kLinger));
  }
  if (now_ < leave_at_) return;
  node_.halt_lanes();
  ledger_.publish_verdict({&*leaving_, 1});
  end(NodeStatus::Ending::left);
}

void Control::end(NodeStatus::Ending ending) {
  node_.status.ending.store(ending);
  for (const LocalRank& rank : node_.ranks) node_.waker.wake_rank(rank.queues->caller_bell);
}

Duration Control::nap() const { return agreement_.raised() || leaving_ ? Duration{} : kNap; }

Time Control::deadline() const {
  if (halted()) return kNever;
  const Time protocol =
      agreement_.raised() ? agreement_.deadline() : std::min(links_.deadline(), leave_at_);
  return std::min({next_beat_, egress_.deadline(), protocol});
}

}  // namespace landfall
