#include "failure/failure_agreement.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "base/hash.hpp"
#include "base/silence.hpp"
#include "failure/contacts.hpp"
#include "transport/udp/wire.hpp"

namespace landfall {
namespace {

constexpr Duration kFloodPeriod = std::chrono::milliseconds(30);
/// An alarm that the lease raises has only 0.2 s left, in which to outlast any loss.
constexpr Duration kLastFloodPeriod = std::chrono::milliseconds(10);
constexpr Duration kShortestFloodGap = std::chrono::milliseconds(3);
/// A contact that misses all floods of this time has the same verdict, but only at its deadline.
constexpr Duration kLinger = 10 * kFloodPeriod;
/// Near the deadline twice as many floods take less time.
constexpr Duration kLastLinger = 20 * kLastFloodPeriod;
/// A contact that is further behind gets one flood a beat.
constexpr std::uint32_t kMostUnanswered = 8;
/// Under loss that would leave gaps which look like the end of a member. So many fill a round trip.
constexpr std::uint32_t kMostUnansweredUnderLoss = 40;
/// More repeats would keep a long queue from draining, and the answer that ends the verdict must
/// pass it too.
constexpr Duration kQueuedFloodPeriod = 3 * kBeatPeriod;
/// A slow port with a short queue drops what exceeds its rate, so unpaced repairs would cause the
/// loss that they answer. Slower ones make errors late at 40% loss: journal/agreed-verdict.md.
constexpr Duration kRepairTimePerByte = std::chrono::microseconds(2);
constexpr std::size_t kHeaderBytes = kIpAndUdpHeaders + sizeof(Header);

/// An alarm is a run of these, each followed by what it names. Steps that are sent for the first
/// time follow `news`.
enum class Item : std::uint8_t { cause, summary, question, decision, news, receipt };

std::vector<std::byte> write_step(const StepId& id, const std::optional<VoteMessage>& decision) {
  std::vector<std::byte> item;
  append(item, bytes_of(decision ? Item::decision : Item::question));
  if (decision) {
    decision->write(item);
  } else {
    append(item, bytes_of(id));
  }
  return item;
}

/// Random loss is mostly repaired within 1.5 s. A verdict that takes longer floods less and less
/// often, down to once a beat, since its small datagrams could keep decisions out of a slow port.
Duration backoff_after(Duration age) {
  return std::clamp<Duration>((age - std::chrono::milliseconds(1500)) / 16, {},
                              kBeatPeriod - kFloodPeriod);
}

/// Goes round a map or set that is not empty.
auto next_after(auto& map, const auto& key) {
  const auto next = map.upper_bound(key);
  return next != map.end() ? next : map.begin();
}

}  // namespace

FailureAgreement::FailureAgreement(const JobMap& job, int self, std::size_t most_bytes)
    : nodes_(job.nodes), self_(self), most_bytes_(most_bytes) {
  for (const int contact : contacts_of(self, job.nodes)) contacts_.try_emplace(contact);
  relays_ = std::ssize(contacts_) + 1 < nodes_;
}

void FailureAgreement::remember(const VoteMessage& decision, Time now) {
  const StepId& id = decision.header.id;
  // Every member has finished the plan's steps, and nobody waits for a farewell.
  const bool is_farewell = decision.commits() && decision.header.arguments.planning == kFarewell;
  if (!is_farewell && fates_.contains(id)) learn(decision);
  if (const auto last = last_decisions_.find(id.context); last != last_decisions_.end()) {
    // A contact's word of the last step may come before the ranks' logs of earlier ones are read.
    if (id.step < last->second->decision.header.id.step) return;
    memories_.erase(last->second);
    last_decisions_.erase(last);
  }
  if (!is_farewell)
    last_decisions_[id.context] = memories_.insert(memories_.begin(), {decision, now});
}

void FailureAgreement::forget_older_than(Time time) {
  for (; !memories_.empty() && memories_.back().when < time; memories_.pop_back()) {
    const StepId& id = memories_.back().decision.header.id;
    forgotten_.add(id);
    last_decisions_.erase(id.context);
  }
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
  busy_since_ = next_flood_ = progressed_at_ = changed_at_ = now;
  state_.members.set(self_);
  for (const int node : in_touch) state_.members.set(node);
  for (auto& [node, contact] : contacts_) contact.heard = now;
}

void FailureAgreement::join(const std::vector<StepId>& undecided) {
  has_joined_ = true;
  own_doubts_ = undecided;
  for (const StepId& id : undecided) ask(id);
  on_change();
}

void FailureAgreement::volunteer(std::size_t most) {
  if (!has_joined_ || most <= volunteered_ || state_.holders == state_.members) return;
  volunteered_ = most;
  for (auto memory = memories_.begin(); memory != memories_.end() && most > 0; ++memory, --most)
    add(memory->decision.header.id);
}

bool FailureAgreement::has_use_for_news() const {
  return relays_ ||
         std::ranges::any_of(fates_, [](const auto& entry) { return !entry.second.decision; });
}

bool FailureAgreement::awaits_echo() const {
  const Hearsay& others = hearsay();
  return !is_heard() && std::ranges::any_of(own_doubts_, [&](const StepId& id) {
    const auto heard = others.find(id);
    if (heard != others.end() && heard->second) return false;  // It stands, echo or not.
    return relays_ || fates_.at(id).decision;
  });
}

void FailureAgreement::ask(const StepId& id) {
  add(id);
  if (!std::exchange(fates_.at(id).is_asked, true)) ++asked_;
}

void FailureAgreement::add(const StepId& id) {
  if (!fates_.try_emplace(id, Fate{{}, version_ + 1}).second) return;
  state_.digest += hash_of(id.context, id.step, 0);
  on_change();
  const auto known = last_decisions_.find(id.context);
  if (known != last_decisions_.end() && known->second->decision.header.id == id)
    learn(known->second->decision);
}

/// Call after add().
void FailureAgreement::learn(const VoteMessage& decision) {
  Fate& fate = fates_.at(decision.header.id);
  if (fate.decision) return;
  fate = {decision, version_ + 1, fate.is_asked};
  state_.digest += hash_of(decision.header.id.context, decision.header.id.step, 1);
  on_change();
}

void FailureAgreement::on_change() {
  ++version_;
  state_.holders = Nodes(withdrawn_).set(self_, has_joined_);
  state_.witnesses = state_.signers = {};
  bear_witness();
  stands_since_ = kNever;
  flood_soon();
}

/// Until it has heard a member, an engine may still take decisions from outsiders.
void FailureAgreement::bear_witness() {
  if (has_joined_ && !has_settled_ && (nodes_ == 1 || has_heard_a_member()))
    state_.witnesses.set(self_);
}

void FailureAgreement::sign() {
  // The decision to leave may reach a witness from outside the verdict.
  const bool leaves = std::ranges::any_of(fates_, [](const auto& entry) {
    const std::optional<VoteMessage>& decision = entry.second.decision;
    return decision && decision->header.arguments.operation == Operation::leave;
  });
  if (!leaves && !std::exchange(has_signed_, true)) state_.signers.set(self_);
}

void FailureAgreement::flood_soon() {
  next_flood_ = std::min(next_flood_, last_flood_ + kShortestFloodGap + backoff_);
}

bool FailureAgreement::listens_to(int node, Time now, Duration delay) const {
  if (!state_.members.test(node)) return false;
  const Contact& contact = contacts_.at(node);
  // Its first word may have had to wait for this node's alarm.
  const Duration trip = contact.newest.serial == 0 ? std::min(2 * delay, kLongestGap) : Duration{};
  return !refuses_latecomers_ || now - contact.heard <= kLongestGap + trip;
}

/// A member whose floods a full port drops has not been away, and so is no latecomer.
void FailureAgreement::on_heartbeat(int sender, Time now) {
  Contact& contact = contacts_[sender];
  if (contact.newest.serial != 0 && listens_to(sender, now, {})) contact.heard = now;
}

void FailureAgreement::receive(int sender, Bytes alarm, Time now, Duration delay,
                               std::uint64_t number) {
  if (sender == self_ || sender < 0 || sender >= nodes_) return;
  contacts_[sender].has_spoken = true;
  overhear(state_.members.test(sender) ? of_members_ : of_others_, alarm);
  if (!listens_to(sender, now, delay)) return follow_others(now);
  contacts_.at(sender).heard = now;
  // A queue grows by little from one datagram to the next, where a stray may be late by anything.
  lag_ = std::clamp(delay, lag_, lag_ + kBeatPeriod);
  const int version = version_;
  read(sender, alarm, number, now);
  if (contacts_.at(sender).digest != state_.digest) differed_at_ = now;
  if (version_ != version) on_progress(progress_ + 1, now);
}

void FailureAgreement::overhear(Hearsay& hearsay, Bytes alarm) {
  while (const std::optional<Item> item = take<Item>(alarm)) {
    if (item == Item::question) {
      if (const std::optional<StepId> id = take<StepId>(alarm)) hearsay.try_emplace(*id);
    } else if (item == Item::decision) {
      const std::optional<VoteMessage> decision = VoteMessage::read(alarm);
      if (!decision || decision->header.is_last == 0) return;
      hearsay[decision->header.id] = decision;
    } else if (item != Item::news) {
      return;  // Steps travel by themselves.
    }
  }
}

/// Says which decisions this node takes from them, since they may be following it in turn.
void FailureAgreement::follow_others(Time now) {
  if (&hearsay() != &of_others_) return;
  const int version = version_;
  for (const StepId& id : own_doubts_) {
    const auto heard = of_others_.find(id);
    if (heard == of_others_.end()) continue;
    if (const std::optional<VoteMessage>& decision = heard->second) learn(*decision);
  }
  if (version_ != version) on_progress(progress_ + 1, now);
}

bool FailureAgreement::is_heard_by_all() const {
  return !relays_ && std::ranges::all_of(contacts_, [&](const auto& entry) {
    return !state_.members.test(entry.first) || entry.second.newest.echo != 0;
  });
}

bool FailureAgreement::is_heard() const {
  return std::ranges::any_of(contacts_,
                             [](const auto& entry) { return entry.second.newest.echo != 0; });
}

bool FailureAgreement::has_heard_a_member() const {
  return std::ranges::any_of(contacts_,
                             [](const auto& entry) { return entry.second.newest.serial != 0; });
}

/// A node that hears nobody is no member. It is followed only if no member has been heard from.
const FailureAgreement::Hearsay& FailureAgreement::hearsay() const {
  return has_heard_a_member() ? of_members_ : of_others_;
}

void FailureAgreement::on_progress(std::uint32_t progress, Time now) {
  if (progress <= progress_) return;
  progress_ = progress;
  progressed_at_ = changed_at_ = now;
}

void FailureAgreement::on_motion(std::uint32_t motion, Time now) {
  if (motion <= motion_) return;
  motion_ = motion;
  progressed_at_ = now;
}

void FailureAgreement::read(int sender, Bytes alarm, std::uint64_t number, Time now) {
  Contact& from = contacts_.at(sender);
  while (const std::optional<Item> item = take<Item>(alarm)) {
    if (item == Item::cause) {
      if (!take<Cause>(alarm)) return;
    } else if (item == Item::news) {
      // Even if it is known here, it has held up what follows it in a queue. A late copy has not.
      if (from.news.insert(number).second) on_progress(progress_ + 1, now);
    } else if (item == Item::summary) {
      const std::optional<Summary> other = take<Summary>(alarm);
      const std::optional<VerdictState> state = VerdictState::read(alarm, nodes_);
      if (!other || !state) return;
      if (other->serial > from.newest.serial) {
        const bool has_moved = other->echo > from.newest.echo || state->digest != from.digest;
        if (has_moved && state->digest != state_.digest) on_motion(motion_ + 1, now);
        from.is_lossy |= other->serial > from.newest.serial + 1 || other->is_lossy != 0;
        from.newest = *other;
        from.digest = state->digest;
      }
      lag_ = std::max<Duration>(lag_, std::chrono::milliseconds(other->lag_ms));
      on_progress(other->progress, now);
      on_motion(other->motion, now);
      on_state(*state);
      bear_witness();
      if (other->is_last != 0) state_.holders |= withdrawn_.set(sender);
      return;  // Only padding follows.
    } else if (item == Item::question) {
      const std::optional<StepId> id = take<StepId>(alarm);
      if (!id) return;
      ask(*id);
      if (fates_.at(*id).decision) from.wanted.insert(*id);
    } else if (item == Item::receipt) {
      const std::optional<StepId> id = take<StepId>(alarm);
      if (!id) return;
      const auto fate = fates_.find(*id);
      if (fate != fates_.end() && fate->second.decision) fate->second.told_by.set(sender);
    } else {
      const std::optional<VoteMessage> decision = VoteMessage::read(alarm);
      if (!decision || decision->header.is_last == 0) return;
      add(decision->header.id);
      learn(*decision);
      fates_.at(decision->header.id).told_by.set(sender);
      from.receipts.insert(decision->header.id);
    }
  }
}

void FailureAgreement::on_state(const VerdictState& other) {
  is_left_out_ |=
      other.holders == other.members && (state_.members & ~other.members) == Nodes().set(self_);
  if ((other.members & ~state_.members).any()) {
    state_.members |= other.members;
    on_change();
  }
  if (other.digest != state_.digest || other.members != state_.members) return;
  if ((other.holders & ~state_.holders).any()) flood_soon();
  state_.holders |= other.holders;
  state_.witnesses |= other.witnesses;
  state_.signers |= other.signers;
}

bool FailureAgreement::poll(Time now, const Send& send) {
  // A holder that is no witness yet may have died, and the verdict does not wait for it.
  if (state_.holders == state_.members && state_.witnesses != state_.members) sign();
  if (now >= next_flood_) {
    for (auto& [node, contact] : contacts_) flood(node, contact, now, send);
    repair(now, send);
    last_flood_ = now;
    // Under loss, faster floods would leave a slow port no time to drain before the summaries.
    const bool is_paced =
        stands_since_ == kNever &&
        std::ranges::any_of(contacts_, [&](const auto& entry) { return repairs(entry.second); });
    // Members that only wait for a dead one send no steps, and so fill no port.
    if (now - progressed_at_ > stretched(kLongestGap)) busy_since_ = now;
    backoff_ = is_paced ? backoff_after(now - busy_since_) : Duration{};
    next_flood_ =
        now + backoff_ + (refuses_latecomers_ && !is_paced ? kLastFloodPeriod : kFloodPeriod);
  }
  if (state_.holders != state_.members && !is_left_out_) return false;
  stands_since_ = std::min(stands_since_, now);
  return contacts_.empty() || now - stands_since_ >= (refuses_latecomers_ ? kLastLinger : kLinger);
}

Duration FailureAgreement::stretched(Duration wait) const {
  return wait + wait / kFloodPeriod * backoff_;
}

/// Many steps are sent once, and again only after a loss. Otherwise the floods would fill a slow
/// link.
void FailureAgreement::flood(int node, Contact& contact, Time now, const Send& send) {
  const Summary& newest = contact.newest;
  const bool is_current = contact.version_sent == version_;
  // Floods for a dead node would hold up the others' on a slow link, where nobody could see why.
  const bool is_present = contact.has_spoken || state_.members.test(node);
  const std::uint32_t window = repairs(contact) ? kMostUnansweredUnderLoss : kMostUnanswered;
  const bool is_answering = contact.serial - newest.echo < (is_present ? window : 1);
  const Duration gap = is_current && is_queued_ ? kQueuedFloodPeriod : kBeatPeriod;
  // The first echo tells a contact behind a queue that it is not cut off.
  const bool owes_first_echo = newest.serial != 0 && !std::exchange(contact.has_echo, true);
  if (!is_answering && !owes_first_echo && now - contact.sent < gap) return;
  contact.sent = now;
  ++contact.serial;

  if (newest.serial == 0) {
    std::vector<std::byte> message;
    append(message, bytes_of(Item::cause));
    append(message, bytes_of(*cause_));
    send(node, message);
  }
  const bool differs = contact.digest != state_.digest;
  const bool has_lost_some = is_current && newest.echo >= contact.steps_sent_with;
  const bool sends_all = has_lost_some || fates_.size() <= kFewSteps;
  // A node that only seems dead needs the steps in doubt, to follow the verdict: many once that
  // stands.
  std::size_t turn = contact.serial;
  // Nobody reports the loss of a volunteered step in time, so a few go with each flood in turn.
  const std::size_t period =
      volunteered_ == 0 || repairs(contact) ? 0 : divide_up(fates_.size(), kFewSteps);
  const auto is_due = [&](const Fate& fate) {
    const bool has_turn = period != 0 && ++turn % period == 0;
    if (fate.told_by.test(node) || !(is_present || fate.is_asked)) return false;
    return sends_all || fate.version > contact.version_sent || has_turn ||
           (fate.is_asked && asked_ <= kFewSteps);
  };
  const bool gets_steps = is_present || asked_ <= kFewSteps || state_.holders == state_.members;
  if (differs && gets_steps) {
    for (const auto& steps : write_steps(is_due, !is_current)) send(node, steps);
    if (sends_all || !is_current) contact.steps_sent_with = contact.serial;
  }
  if (gets_steps) contact.version_sent = version_;
  if (repairs(contact)) {
    if (differs) send_receipts(node, contact, send);
    contact.receipts.clear();
  }
  send_summary(node, contact, false, send);
}

/// Whether to make up for losses with more datagrams. They would only lengthen a queue.
bool FailureAgreement::repairs(const Contact& contact) const {
  return contact.is_lossy && !is_queued_ && lag_ < kLongestGap;
}

/// Under loss, one try in a round trip is too few. So the contacts that lack steps get them again,
/// a datagram for each in turn, at one pace for all.
void FailureAgreement::repair(Time now, const Send& send) {
  next_repair_ = std::max(next_repair_, now - kFloodPeriod);
  for (std::size_t passed = 0; next_repair_ < now && passed++ < contacts_.size();) {
    auto& [node, contact] = *next_after(contacts_, last_repaired_);
    last_repaired_ = node;
    if (!repairs(contact) || contact.digest == state_.digest || withdrawn_.test(node)) continue;
    const std::vector<std::byte> steps = write_repeats(node, contact);
    if (steps.empty()) continue;
    send(node, steps);
    next_repair_ += (kHeaderBytes + steps.size()) * kRepairTimePerByte;
    passed = 0;
  }
}

/// One datagram of the decisions that `node` has asked for, or else of any steps that it may lack.
std::vector<std::byte> FailureAgreement::write_repeats(int node, Contact& contact) const {
  std::vector<std::byte> message;
  const auto take_in = [&](const StepId& id) {
    const Fate& fate = fates_.at(id);
    if (fate.told_by.test(node)) return true;
    const std::vector<std::byte> item = write_step(id, fate.decision);
    if (!message.empty() && message.size() + item.size() > most_bytes_) return false;
    return append(message, item), true;
  };
  while (!contact.wanted.empty()) {
    const auto next = next_after(contact.wanted, contact.last_wanted);
    if (!take_in(*next)) break;
    contact.last_wanted = contact.wanted.extract(next).value();
  }
  for (std::size_t left = message.empty() ? fates_.size() : 0; left > 0; --left) {
    const StepId& next = next_after(fates_, contact.last_repeated)->first;
    if (!take_in(next)) break;
    contact.last_repeated = next;
  }
  return message;
}

/// They leave the repeats to the decisions that are still missing.
void FailureAgreement::send_receipts(int node, const Contact& contact, const Send& send) const {
  std::vector<std::byte> message;
  for (const StepId& id : contact.receipts) {
    if (message.size() + sizeof(Item) + sizeof id > most_bytes_)
      send(node, std::exchange(message, {}));
    append(message, bytes_of(Item::receipt));
    append(message, bytes_of(id));
  }
  if (!message.empty()) send(node, message);
}

void FailureAgreement::withdraw(const Send& send) {
  has_settled_ = true;
  for (auto& [node, contact] : contacts_) {
    ++contact.serial;
    send_summary(node, contact, true, send);
  }
}

void FailureAgreement::send_summary(int node, const Contact& contact, bool is_last,
                                    const Send& send) const {
  const auto lag_ms = static_cast<std::uint16_t>(
      std::min<std::int64_t>(lag_ / std::chrono::milliseconds(1), UINT16_MAX));
  std::vector<std::byte> message;
  append(message, bytes_of(Item::summary));
  append(message, bytes_of(Summary{contact.serial, contact.newest.serial, progress_, motion_,
                                   lag_ms, is_last, contact.is_lossy}));
  state_.write(message, nodes_);
  // An echo must show that the path takes the fragments of steps.
  if (contact.newest.echo == 0)
    message.resize(std::max(message.size(), kLastResortMtu - kHeaderBytes));
  send(node, message);
}

std::vector<std::vector<std::byte>> FailureAgreement::write_steps(
    const std::function<bool(const Fate&)>& is_due, bool are_new) {
  std::vector<std::vector<std::byte>> messages;
  for (const auto& [id, fate] : fates_) {
    if (!is_due(fate)) continue;
    const std::vector<std::byte> item = write_step(id, fate.decision);
    if (messages.empty() || messages.back().size() + item.size() > most_bytes_) {
      messages.emplace_back();
      if (are_new) append(messages.back(), bytes_of(Item::news));
    }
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
  Hearsay verdict;
  if (!is_heard()) {
    const Hearsay& others = hearsay();
    for (const StepId& id : own_doubts_) {
      if (const auto heard = others.find(id); heard != others.end()) verdict.insert(*heard);
    }
  }
  for (const auto& [id, fate] : fates_) verdict.try_emplace(id, fate.decision);
  std::vector<VoteMessage> decisions;
  for (const auto& [id, decision] : verdict) {
    if (decision) decisions.push_back(*decision);
  }
  return decisions;
}

bool FailureAgreement::is_agreed() const {
  const Nodes& backers = state_.witnesses == state_.members ? state_.members : state_.signers;
  const bool is_majority = 2 * static_cast<int>(backers.count()) > nodes_;
  const bool follows_hearsay = nodes_ != 1 && !is_heard();
  // This node's ranks may have succeeded in a step that it now takes for undecided.
  const bool has_forgotten = std::ranges::any_of(fates_, [&](const auto& entry) {
    return !entry.second.decision && forgotten_.may_include(entry.first);
  });
  return is_majority && !follows_hearsay && !has_forgotten;
}

}  // namespace landfall
