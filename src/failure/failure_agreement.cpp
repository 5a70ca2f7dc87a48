#include "failure/failure_agreement.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "base/hash.hpp"
#include "base/silence.hpp"
#include "failure/contacts.hpp"

namespace landfall {
namespace {

constexpr Duration kFloodPeriod = std::chrono::milliseconds(30);
/// An alarm that the lease raises has only 0.2 s left, in which to outlast any loss.
constexpr Duration kLastFloodPeriod = std::chrono::milliseconds(10);
constexpr Duration kShortestFloodGap = std::chrono::milliseconds(3);
/// A contact that misses all floods of this time has the same verdict, but only at its deadline.
constexpr Duration kLinger = 10 * kFloodPeriod;
/// A contact that is further behind gets one flood a beat.
constexpr std::uint32_t kMostUnanswered = 8;
/// So few go with every flood, and need no round trip to show that they were lost.
constexpr std::size_t kFewSteps = 4;

/// An alarm is a run of these, each followed by what it names.
enum class Item : std::uint8_t { cause, summary, question, decision };

}  // namespace

FailureAgreement::FailureAgreement(const JobMap& job, int self, std::size_t most_bytes)
    : nodes_(job.nodes), self_(self), most_bytes_(most_bytes) {
  for (const int contact : contacts_of(self, job.nodes)) contacts_[contact] = {};
}

void FailureAgreement::remember(const VoteMessage& decision, Time now) {
  // Every member has finished the plan's steps, and nobody waits for a farewell.
  if (decision.commits() && decision.header.arguments.planning == kFarewell) {
    last_decisions_.erase(decision.header.id.context);
    return;
  }
  if (fates_.contains(decision.header.id)) learn(decision);
  // A contact's word of the last step may come before the ranks' logs of earlier ones are read.
  Memory& last = last_decisions_[decision.header.id.context];
  if (decision.header.id.step >= last.decision.header.id.step) last = {decision, now};
}

void FailureAgreement::forget_older_than(Time time) {
  std::erase_if(last_decisions_, [&](const auto& entry) { return entry.second.when < time; });
}

std::optional<Cause> FailureAgreement::cause_in(Bytes alarm) const {
  if (take<Item>(alarm) != Item::cause) return std::nullopt;
  std::optional<Cause> cause = take<Cause>(alarm);
  if (!cause || cause->code < Code::startup || cause->code > Code::node_silent) return std::nullopt;
  if (cause->node < 0 || cause->node >= nodes_) return std::nullopt;
  cause->message.back() = '\0';
  return cause;
}

void FailureAgreement::raise(const Cause& cause, const std::vector<int>& in_touch, Time now) {
  cause_ = cause;
  next_flood_ = now;
  state_.members.set(self_);
  for (const int node : in_touch) state_.members.set(node);
  for (auto& [node, contact] : contacts_) contact.heard = now;
}

void FailureAgreement::join(const std::vector<StepId>& undecided) {
  has_joined_ = true;
  for (const StepId& id : undecided) ask(id);
  on_change();
}

void FailureAgreement::ask(const StepId& id) {
  if (!fates_.try_emplace(id, Fate{{}, version_ + 1}).second) return;
  state_.digest += hash_of(id.context, id.step, 0);
  on_change();
  const auto known = last_decisions_.find(id.context);
  if (known != last_decisions_.end() && known->second.decision.header.id == id)
    learn(known->second.decision);
}

/// Call after ask().
void FailureAgreement::learn(const VoteMessage& decision) {
  Fate& fate = fates_.at(decision.header.id);
  if (fate.decision) return;
  fate = {decision, version_ + 1};
  state_.digest += hash_of(decision.header.id.context, decision.header.id.step, 1);
  on_change();
}

void FailureAgreement::on_change() {
  ++version_;
  state_.holders.reset().set(self_, has_joined_);
  agreed_at_ = kNever;
  flood_soon();
}

void FailureAgreement::flood_soon() {
  next_flood_ = std::min(next_flood_, last_flood_ + kShortestFloodGap);
}

bool FailureAgreement::listens_to(int node, Time now) const {
  if (!contacts_.contains(node) || !state_.members.test(node)) return false;
  return !refuses_latecomers_ || now - contacts_.at(node).heard <= kLongestGap;
}

void FailureAgreement::receive(int sender, Bytes alarm, Time now) {
  if (!listens_to(sender, now)) return;
  Contact& from = contacts_.at(sender);
  from.heard = now;

  while (const std::optional<Item> item = take<Item>(alarm)) {
    if (item == Item::cause) {
      if (!take<Cause>(alarm)) return;
    } else if (item == Item::summary) {
      const std::optional<Summary> other = take<Summary>(alarm);
      if (!other) return;
      if (other->serial > from.newest.serial) from.newest = *other;
      on_state(other->state);
    } else if (item == Item::question) {
      const std::optional<StepId> id = take<StepId>(alarm);
      if (!id) return;
      ask(*id);
    } else {
      const std::optional<VoteMessage> decision = VoteMessage::read(alarm);
      if (!decision || decision->header.is_last == 0) return;
      ask(decision->header.id);
      learn(*decision);
    }
  }
}

void FailureAgreement::on_state(const State& other) {
  is_left_out_ |=
      other.holders == other.members && (state_.members & ~other.members) == Nodes().set(self_);
  if ((other.members & ~state_.members).any()) {
    state_.members |= other.members;
    on_change();
  }
  if (other.digest != state_.digest || other.members != state_.members) return;
  if ((other.holders & ~state_.holders).any()) flood_soon();
  state_.holders |= other.holders;
}

bool FailureAgreement::poll(Time now, const Send& send) {
  if (now >= next_flood_) {
    for (auto& [node, contact] : contacts_) flood(node, contact, now, send);
    last_flood_ = now;
    next_flood_ = now + (refuses_latecomers_ ? kLastFloodPeriod : kFloodPeriod);
  }
  if (state_.holders != state_.members && !is_left_out_) return false;
  agreed_at_ = std::min(agreed_at_, now);
  return contacts_.empty() || now - agreed_at_ >= kLinger;
}

/// Many steps are sent once, and again only after a loss. Otherwise the floods would fill a slow
/// link.
void FailureAgreement::flood(int node, Contact& contact, Time now, const Send& send) {
  const Summary& newest = contact.newest;
  const bool is_current = contact.version_sent == version_;
  const bool is_answering = contact.serial - newest.echo < kMostUnanswered;
  if (!is_answering && now - contact.sent < kBeatPeriod) return;
  contact.sent = now;
  ++contact.serial;

  std::vector<std::byte> message;
  if (newest.serial == 0) {
    append(message, bytes_of(Item::cause));
    append(message, bytes_of(*cause_));
    send(node, std::exchange(message, {}));
  }
  const bool differs = newest.state.digest != state_.digest;
  const bool has_lost_some = is_current && newest.echo >= contact.steps_sent_with;
  const bool sends_all = has_lost_some || fates_.size() <= kFewSteps;
  if (differs && (sends_all || !is_current)) {
    for (const auto& steps : write_steps(sends_all ? 0 : contact.version_sent)) send(node, steps);
    contact.steps_sent_with = contact.serial;
  }
  contact.version_sent = version_;
  append(message, bytes_of(Item::summary));
  append(message, bytes_of(Summary{state_, contact.serial, newest.serial}));
  send(node, message);
}

std::vector<std::vector<std::byte>> FailureAgreement::write_steps(int newer_than) {
  std::vector<std::vector<std::byte>> messages;
  for (const auto& [id, fate] : fates_) {
    if (fate.version <= newer_than) continue;
    std::vector<std::byte> item;
    append(item, bytes_of(fate.decision ? Item::decision : Item::question));
    if (fate.decision) {
      fate.decision->write(item);
    } else {
      append(item, bytes_of(id));
    }
    if (messages.empty() || messages.back().size() + item.size() > most_bytes_)
      messages.emplace_back();
    append(messages.back(), item);
  }
  // With many steps in doubt a flood overflows sockets, which would drop the same tail every time.
  // Turning by the golden ratio brings each message near the front within a few floods.
  const double turn = std::fmod(resends_++ / std::numbers::phi, 1.0);
  const auto turned = static_cast<int>(turn * static_cast<double>(messages.size()));
  std::rotate(messages.begin(), messages.begin() + turned, messages.end());
  return messages;
}

std::vector<VoteMessage> FailureAgreement::decisions() const {
  std::vector<VoteMessage> decisions;
  for (const auto& [id, fate] : fates_) {
    if (fate.decision) decisions.push_back(*fate.decision);
  }
  return decisions;
}

}  // namespace landfall
