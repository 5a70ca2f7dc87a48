#include "vote/ballot.hpp"

#include "base/silence.hpp"

namespace landfall {
namespace {

/// Nothing wakes a ballot when its log has room again, or when other data has left.
constexpr Duration kLookPeriod = std::chrono::milliseconds(1);
// A lazy entry vote allows the node's blocks so long. Beside a slower or longer step it costs next
// to nothing. See journal/cheaper-commit.md.
constexpr Duration kTimePerByte = std::chrono::nanoseconds(2);
constexpr Duration kMostTimeForBlocks = std::chrono::milliseconds(25);
/// A port that can carry the heartbeats passes this in less than a harmless time.
constexpr std::int64_t kMostDataBeside = 8 << 10;

Phase phase_of(const VoteMessage& message) { return message.header.phase; }

/// Engines act on joining and leaving as soon as they are logged, and no call returns the others.
bool is_returned(const Arguments& arguments) {
  const Operation operation = arguments.operation;
  return operation != Operation::join && operation != Operation::leave &&
         operation != Operation::watch && arguments.planning != kFarewell;
}

/// Two nodes, since one may be the victim, over links that the vote needs anyway.
std::vector<int> keepers_of(std::span<const Round> rounds) {
  std::vector<int> keepers;
  const auto add = [&](int position) {
    if (keepers.size() < 2 && std::ranges::count(keepers, position) == 0)
      keepers.push_back(position);
  };
  for (const Round& round : rounds) {
    std::ranges::for_each(round.send_to, add);
    for (int part = 0; part < round.parts; ++part) {
      if (part != round.own_part) add(round.hear_from[part]);
    }
  }
  return keepers;
}

}  // namespace

Ballot::Ballot(Host host, const std::vector<VoteMessage>& inbox, Time now)
    : host_(std::move(host)), inbox_(inbox), log_(host_.node, host_.log, host_.slot) {
  const VoteHeader& header = host_.slot.sum.vote;
  const Bytes values = Bytes(host_.slot.values).first(header.value_bytes);
  own_ = {header, {values.begin(), values.end()}};
  // Where every member hears from all others, the entry vote only serves to find a mismatch or a
  // loss of eager data. A healthy step is over before it is worth its messages.
  const bool is_urgent = header.needs_entry != 0 || header.dissenter >= 0;
  const Duration for_blocks = std::min(host_.slot.sum.outflow * kTimePerByte, kMostTimeForBlocks);
  entry_due_ = is_urgent ? now : now + host_.node.job.small_step() + for_blocks;
}

/// The pass may have begun before a pause, and a member have entered after it.
bool Ballot::may_be_given_up(Time now) const {
  const Time until = host_.node.status.votes_until.load();
  return until != Time{} && std::max(now, host_.slot.sum.last_entered_at) > until;
}

bool Ballot::advance(Time now) {
  deadline_ = now + kBeatPeriod;
  if (may_be_given_up(now)) return false;
  deadline_ = now + kLookPeriod;
  if (!log_.has_room()) return false;
  if (confirmation_) return run_confirmation();
  if (decision_ != nullptr) return show_once_deposited();
  if (!has_deposit_ && !keep_deposit()) return false;
  if (run_commit_vote(now)) return true;
  const bool shown = run_entry_vote(now);
  if (decision_ == nullptr) deadline_ = entry_ ? kNever : entry_due_;
  return shown;
}

bool Ballot::run_entry_vote(Time now) {
  if (has_shown_entry_) return false;
  if (!entry_) {
    const auto is_entry = [](const VoteMessage& each) { return each.header.phase == Phase::entry; };
    if (now < entry_due_ && std::ranges::none_of(inbox_, is_entry)) return false;
    if (own_.header.is_last != 0 && !may_cast_last_vote()) return false;
    if (own_.header.is_last == 0 && !commit_ && host_.nodes != 1) log_.note_entry(id());
    entry_.emplace(host_.rounds, own_);
  }
  if (!count(*entry_)) return false;
  has_shown_entry_ = true;
  if (entry_->sum().commits()) {
    decide(entry_->sum(), now);
  } else {
    host_.slot.agreed = entry_->sum().header.agreed();
    host_.slot.all_entered.store(id().stamp());
    if (!host_.slot.agreed || own_.header.needs_entry != 0) host_.wake_members();
  }
  return true;
}

bool Ballot::run_commit_vote(Time now) {
  if (!commit_) {
    if (!members_have_voted_ || !may_cast_last_vote()) return false;
    voted_at_ = now;
    VoteMessage vote = own_;
    vote.header.phase = Phase::commit;
    vote.header.is_last = 1;
    vote.header.last_waited_us = static_cast<std::uint32_t>(std::clamp<std::int64_t>(
        (now - host_.slot.sum.last_entered_at) / std::chrono::microseconds(1), 0, UINT32_MAX));
    commit_.emplace(host_.rounds, std::move(vote));
  }
  if (!count(*commit_)) return false;
  const VoteMessage& decision = commit_->sum();
  decide(decision, voted_at_ - std::chrono::microseconds(decision.header.last_waited_us));
  return true;
}

bool Ballot::run_confirmation() {
  deadline_ = kNever;
  if (!count(*confirmation_)) return false;
  show();
  return true;
}

/// The log must have room again afterwards.
bool Ballot::keep_deposit() {
  const auto deposit = std::ranges::find(inbox_, Phase::deposit, phase_of);
  if (deposit == inbox_.end()) return true;
  has_deposit_ = true;
  return log_.note_unconfirmed(*deposit) && log_.has_room();
}

bool Ballot::may_cast_last_vote() {
  if (host_.nodes == 1) return true;
  own_.header.needs_confirmation = is_returned(own_.header.arguments) && has_data_beside() ? 1 : 0;
  if (is_watch()) return log_.note_vote(id(), Waiter::nobody);
  if (!own_.header.is_farewell()) return log_.note_vote(id());
  return log_.note_vote(id(), has_shown_entry_ ? Waiter::other_node : Waiter::nobody);
}

/// The step's own blocks have left the node by the time that anybody can decide it.
bool Ballot::has_data_beside() const {
  return host_.node.status.outflow.bytes() - host_.slot.sum.outflow > kMostDataBeside;
}

bool Ballot::count(Tally& tally) {
  return tally.advance(inbox_, [&](int position, Bytes message) { send(position, message); });
}

void Ballot::send(int position, Bytes message) const {
  host_.send(position, message, is_watch() ? LinkNeed::at_standstill : LinkNeed::always);
}

void Ballot::decide(const VoteMessage& decision, Time ready_at) {
  decision_ = &decision;
  ready_at_ = ready_at;
  if (decision.header.needs_confirmation != 0) return confirm();
  // The only other node decides from this one's vote.
  if (host_.nodes <= 2 || !is_returned(own_.header.arguments)) return show();
  deposit();
}

void Ballot::confirm() {
  VoteMessage vote{own_.header, {}};
  vote.header.phase = Phase::confirmation;
  vote.header.value_bytes = 0;
  confirmation_.emplace(host_.rounds, std::move(vote));
  if (log_.note_unconfirmed(*decision_)) run_confirmation();
}

void Ballot::deposit() {
  const std::vector<int> keepers = keepers_of(host_.rounds);
  VoteMessage copy = *decision_;
  copy.header.phase = Phase::deposit;
  if (has_data_beside()) {
    copy.header.needs_confirmation = 1;
    awaited_receipts_ = std::ssize(keepers);
  }
  if (!log_.note_unconfirmed(*decision_)) return;
  std::vector<std::byte> message;
  copy.write(message);
  // They leave at the end of this pass. The next shows the decision, or a neighbour's data could
  // pass them.
  for (const int position : keepers) send(position, message);
}

/// A keeper that computes answers only with its next beat, so the data may be gone sooner.
bool Ballot::show_once_deposited() {
  if (std::ranges::count(inbox_, Phase::receipt, phase_of) < awaited_receipts_ && has_data_beside())
    return false;
  show();
  return true;
}

void Ballot::show() {
  if (!log_.note_decision(*decision_)) return;
  has_shown_decision_ = true;
  show_decision(host_.slot, *decision_, ready_at_);
  host_.wake_members();
}

}  // namespace landfall
