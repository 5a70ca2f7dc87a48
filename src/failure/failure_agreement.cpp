#include "failure/failure_agreement.hpp"

#include <algorithm>
#include <utility>

#include "base/hash.hpp"
#include "base/silence.hpp"
#include "failure/contacts.hpp"

namespace landfall {
namespace {

/// A contact that misses all floods of this time has the same verdict, but only at its deadline.
constexpr Duration kLinger = std::chrono::milliseconds(300);
/// Near the deadline twice as many floods take less time.
constexpr Duration kLastLinger = std::chrono::milliseconds(200);
/// Choked floods are further apart, and fewer are lost.
constexpr int kLeastLingeringFloods = 4;

}  // namespace

FailureAgreement::FailureAgreement(const JobMap& job, int self, std::size_t most_bytes)
    : nodes_(job.nodes), self_(self), sender_(job, self, most_bytes) {
  for (const int contact : contacts_of(self, job.nodes)) peers_[contact].is_contact = true;
  relays_ = std::ssize(peers_) + 1 < nodes_;
}

void FailureAgreement::remember(const VoteMessage& decision, Time now, Time date) {
  const StepId& id = decision.header.id;
  // Every member has finished the plan's steps, and nobody waits for a farewell.
  const bool is_farewell = decision.commits() && decision.header.arguments.planning == kFarewell;
  if (!is_farewell && places_.contains(id)) learn(decision);
  if (const auto last = last_decisions_.find(id.context); last != last_decisions_.end()) {
    // A contact's word of the last step may come before the ranks' logs of earlier ones are read.
    if (id.step < last->second->decision.header.id.step) return;
    memories_.erase(last->second);
    last_decisions_.erase(last);
  }
  if (!is_farewell)
    last_decisions_[id.context] = memories_.insert(memories_.begin(), {decision, now, date});
}

void FailureAgreement::forget_older_than(Time time) {
  for (; !memories_.empty() && memories_.back().when < time; memories_.pop_back()) {
    const StepId& id = memories_.back().decision.header.id;
    forgotten_.add(id, memories_.back().date);
    last_decisions_.erase(id.context);
  }
}

std::optional<Cause> FailureAgreement::cause_in(Bytes alarm) const {
  return Alarm::read(alarm, nodes_).cause;
}

void FailureAgreement::raise(const Cause& cause, const std::vector<int>& in_touch, Time now) {
  verdict_.cause = cause;
  sender_.flood_at(now);
  progressed_at_ = changed_at_ = now;
  verdict_.state.members.set(self_);
  for (const int node : in_touch) verdict_.state.members.set(node);
  for (auto& [node, peer] : peers_) peer.heard = now;
}

void FailureAgreement::join(const std::vector<StepId>& undecided) {
  has_joined_ = true;
  own_doubts_ = undecided;
  for (const StepId& id : undecided) {
    StepFate& fate = ask(id);
    fate.is_own = true;
    if (fate.is_missing()) ++missing_;
  }
  on_change();
}

void FailureAgreement::date(const StepId& id, Time voted_after) {
  if (const auto place = places_.find(id); place != places_.end())
    verdict_.fates[place->second].voted_after = voted_after;
}

void FailureAgreement::volunteer(std::size_t most) {
  if (!has_joined_ || most <= volunteered_ || verdict_.stands()) return;
  volunteered_ = most;
  for (auto memory = memories_.begin(); memory != memories_.end() && most > 0; ++memory, --most)
    add(memory->decision.header.id);
}

bool FailureAgreement::has_use_for_news() const {
  return relays_ ||
         std::ranges::any_of(verdict_.fates, [](const StepFate& fate) { return !fate.decision; });
}

bool FailureAgreement::awaits_echo() const {
  const Hearsay& others = hearsay();
  return !is_heard() && std::ranges::any_of(own_doubts_, [&](const StepId& id) {
    const auto heard = others.find(id);
    if (heard != others.end() && heard->second.decision) return false;  // It stands, echo or not.
    return relays_ || verdict_.fates[places_.at(id)].decision;
  });
}

StepFate& FailureAgreement::ask(const StepId& id) {
  StepFate& fate = add(id);
  if (!std::exchange(fate.is_asked, true)) ++verdict_.asked;
  return fate;
}

StepFate& FailureAgreement::add(const StepId& id) {
  const auto [place, is_new] = places_.try_emplace(id, verdict_.fates.size());
  if (is_new) {
    verdict_.fates.push_back({id});
    verdict_.state.digest += hash_of(id.context, id.step, 0);
    on_change();
    const auto known = last_decisions_.find(id.context);
    if (known != last_decisions_.end() && known->second->decision.header.id == id)
      learn(known->second->decision);
  }
  return verdict_.fates[place->second];
}

/// Call after add().
void FailureAgreement::learn(const VoteMessage& decision) {
  StepFate& fate = verdict_.fates[places_.at(decision.header.id)];
  if (fate.decision) return;
  if (fate.is_own && fate.is_missing()) --missing_;
  fate.decision = decision;
  mark_decided(fate);
  hold();
}

void FailureAgreement::mark_decided(StepFate& fate) {
  if (std::exchange(fate.is_decided, true)) return;
  if (fate.is_own && fate.is_missing()) ++missing_;
  verdict_.state.digest += hash_of(fate.id.context, fate.id.step, 1);
  on_change();
}

void FailureAgreement::on_change() {
  ++verdict_.version;
  verdict_.state.holders = withdrawn_;
  verdict_.state.witnesses = verdict_.state.signers = {};
  hold();
  stands_since_ = kNever;
  sender_.flood_soon();
}

/// The others wait for a node that lacks a decision, since it may have to come from any of them.
void FailureAgreement::hold() {
  if (!has_joined_ || missing_ != 0) return;
  verdict_.state.holders.set(self_);
  // Until it has heard a member, an engine may still take decisions from outsiders.
  if (!has_settled_ && (nodes_ == 1 || has_heard_a_member())) verdict_.state.witnesses.set(self_);
}

void FailureAgreement::sign() {
  // The decision to leave may reach a witness from outside the verdict.
  const bool leaves = std::ranges::any_of(verdict_.fates, [](const StepFate& fate) {
    return fate.decision && fate.decision->header.arguments.operation == Operation::leave;
  });
  if (!leaves && !std::exchange(has_signed_, true)) verdict_.state.signers.set(self_);
}

bool FailureAgreement::listens_to(int node, Time now, Duration delay) const {
  if (!verdict_.state.members.test(node)) return false;
  const Peer& peer = peers_.at(node);
  // Its first word may have had to wait for this node's alarm.
  const Duration trip = peer.newest.serial == 0 ? std::min(2 * delay, kLongestGap) : Duration{};
  return !refuses_latecomers_ || now - peer.heard <= kLongestGap + trip;
}

/// A member whose floods a full port drops has not been away, and so is no latecomer.
void FailureAgreement::on_heartbeat(int sender, Time now) {
  sender_.add_contact(sender);
  Peer& peer = peers_[sender];
  if (peer.newest.serial != 0 && listens_to(sender, now, {})) peer.heard = now;
}

void FailureAgreement::receive(int sender, Bytes message, Time now, Duration delay,
                               std::uint64_t number) {
  if (sender == self_ || sender < 0 || sender >= nodes_) return;
  const Alarm alarm = Alarm::read(message, nodes_);
  Peer& peer = peers_[sender];
  sender_.on_alarm(sender, alarm);
  overhear(verdict_.state.members.test(sender) ? of_members_ : of_others_, alarm);
  if (!listens_to(sender, now, delay)) return follow_others(now);
  peer.heard = now;
  // A queue grows by little from one datagram to the next, where a stray may be late by anything.
  verdict_.lag = std::clamp(delay, verdict_.lag, verdict_.lag + kBeatPeriod);
  const int version = verdict_.version;
  // Even if it is known here, it has held up what follows it in a queue. A late copy has not.
  // Nor have the steps that a holder of this state sends to each stranger that greets it.
  const bool is_greeting = !peer.is_contact && verdict_.state.holders.test(sender);
  if (alarm.is_news && !is_greeting && peer.news.insert(number).second)
    on_progress(verdict_.progress + 1, now);
  for (const Alarm::Step& step : alarm.steps) on_step(sender, step, now);
  if (alarm.state) on_summary(sender, alarm.summary, *alarm.state, now);
  sender_.on_read(sender, alarm);
  if (peer.digest != verdict_.state.digest) differed_at_ = now;
  if (verdict_.version != version) on_progress(verdict_.progress + 1, now);
}

void FailureAgreement::overhear(Hearsay& hearsay, const Alarm& alarm) {
  for (const Alarm::Step& step : alarm.steps) {
    Alarm::Step& known = hearsay.try_emplace(step.id, step).first->second;
    if (step.word > known.word) known = step;
  }
}

/// Says which decisions this node takes from them, since they may be following it in turn.
void FailureAgreement::follow_others(Time now) {
  if (&hearsay() != &of_others_) return;
  const int version = verdict_.version;
  for (const StepId& id : own_doubts_) {
    const auto heard = of_others_.find(id);
    if (heard == of_others_.end()) continue;
    if (const std::optional<VoteMessage>& decision = heard->second.decision) learn(*decision);
  }
  if (verdict_.version != version) on_progress(verdict_.progress + 1, now);
}

bool FailureAgreement::is_heard_by_all() const {
  return !relays_ && std::ranges::all_of(peers_, [&](const auto& entry) {
    return !verdict_.state.members.test(entry.first) || entry.second.newest.echo != 0;
  });
}

bool FailureAgreement::is_heard() const {
  return std::ranges::any_of(peers_,
                             [](const auto& entry) { return entry.second.newest.echo != 0; });
}

bool FailureAgreement::has_heard_a_member() const {
  return std::ranges::any_of(peers_,
                             [](const auto& entry) { return entry.second.newest.serial != 0; });
}

/// A node that hears nobody is no member. It is followed only if no member has been heard from.
const FailureAgreement::Hearsay& FailureAgreement::hearsay() const {
  return has_heard_a_member() ? of_members_ : of_others_;
}

void FailureAgreement::on_progress(std::uint32_t progress, Time now) {
  if (progress <= verdict_.progress) return;
  verdict_.progress = progress;
  stall_ = {};
  progressed_at_ = changed_at_ = now;
}

void FailureAgreement::on_motion(std::uint32_t motion, Time now) {
  if (motion <= verdict_.motion) return;
  verdict_.motion = motion;
  stall_ += std::min(now - progressed_at_, 2 * pace().period());
  progressed_at_ = now;
}

void FailureAgreement::on_step(int sender, const Alarm::Step& step, Time now) {
  StepFate& fate = step.word == Alarm::Word::question ? ask(step.id) : add(step.id);
  fate.voted_after = std::max(fate.voted_after, step.voted_after);
  if (step.decision) {
    if (fate.is_missing()) {
      sender_.on_fetched(now);
      on_progress(verdict_.progress + 1, now);
    }
    learn(*step.decision);
  } else if (step.word != Alarm::Word::question && !fate.is_decided) {
    fate.holder = step.holder;
    fate.teller = sender;
    mark_decided(fate);
  }
  sender_.on_step(sender, places_.at(step.id), step.word);
}

void FailureAgreement::on_summary(int sender, const Alarm::Summary& summary,
                                  const VerdictState& state, Time now) {
  Peer& peer = peers_.at(sender);
  if (summary.serial > peer.newest.serial) {
    const bool has_moved = summary.echo > peer.newest.echo || state.digest != peer.digest;
    const bool is_behind = state.digest != verdict_.state.digest || !state.holders.test(sender);
    if (has_moved && is_behind) on_motion(verdict_.motion + 1, now);
    peer.newest = summary;
    peer.digest = state.digest;
  }
  verdict_.lag = std::max<Duration>(verdict_.lag, std::chrono::milliseconds(summary.lag_ms));
  on_progress(summary.progress, now);
  on_motion(summary.motion, now);
  on_state(state);
  hold();
  if (summary.is_last != 0) verdict_.state.holders |= withdrawn_.set(sender);
}

void FailureAgreement::on_state(const VerdictState& other) {
  is_left_out_ |= other.holders == other.members &&
                  (verdict_.state.members & ~other.members) == Nodes().set(self_);
  if ((other.members & ~verdict_.state.members).any()) {
    verdict_.state.members |= other.members;
    on_change();
  }
  if (other.digest != verdict_.state.digest || other.members != verdict_.state.members) return;
  if ((other.holders & ~verdict_.state.holders).any()) sender_.flood_soon();
  verdict_.state.holders |= other.holders;
  verdict_.state.witnesses |= other.witnesses;
  verdict_.state.signers |= other.signers;
}

bool FailureAgreement::poll(Time now, const Send& send) {
  // A holder that is no witness yet may have died, and the verdict does not wait for it.
  if (verdict_.stands() && verdict_.state.witnesses != verdict_.state.members) sign();
  sender_.on_stall(stall_ - 2 * verdict_.lag);
  sender_.poll(verdict_, now, send);
  if (!verdict_.stands() && !is_left_out_) return false;
  stands_since_ = std::min(stands_since_, now);
  const Duration linger = std::max(refuses_latecomers_ ? kLastLinger : kLinger,
                                   kLeastLingeringFloods * pace().period());
  return peers_.empty() || now - stands_since_ >= linger;
}

void FailureAgreement::withdraw(const Send& send) {
  has_settled_ = true;
  sender_.withdraw(verdict_, send);
}

std::vector<VoteMessage> FailureAgreement::decisions() const {
  const Hearsay none;
  const Hearsay& others = is_heard() ? none : hearsay();
  std::vector<VoteMessage> decisions;
  for (const StepFate& fate : verdict_.fates) {
    const auto heard = fate.is_own ? others.find(fate.id) : others.end();
    if (heard != others.end() && heard->second.word == Alarm::Word::question) continue;
    const std::optional<VoteMessage>& decision =
        heard != others.end() && heard->second.decision ? heard->second.decision : fate.decision;
    if (decision) decisions.push_back(*decision);
  }
  return decisions;
}

bool FailureAgreement::is_agreed() const {
  const Nodes& backers = verdict_.state.witnesses == verdict_.state.members
                             ? verdict_.state.members
                             : verdict_.state.signers;
  const bool is_majority = 2 * static_cast<int>(backers.count()) > nodes_;
  const bool follows_hearsay = nodes_ != 1 && !is_heard();
  // This node's ranks may have succeeded in a step that it now takes for undecided.
  const bool has_forgotten = std::ranges::any_of(verdict_.fates, [&](const StepFate& fate) {
    return !fate.is_decided && !fate.is_own && forgotten_.may_include(fate.id, fate.voted_after);
  });
  return is_majority && !follows_hearsay && !has_forgotten && missing_ == 0;
}

}  // namespace landfall
