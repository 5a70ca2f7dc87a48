#include "collective/leader.hpp"

namespace landfall {
namespace {

/// Nothing wakes a leader when its log has room again, or when other data has left.
constexpr Duration kLookPeriod = std::chrono::milliseconds(1);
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

bool Leader::advance(Time now) {
  if (!own_ && !neighbours_.all_reached(&Slot::entered, id_)) return false;
  if (!own_) sum_neighbours(now);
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

void Leader::sum_neighbours(Time now) {
  int last = 0;
  for (int index = 0; index < neighbours_.size(); ++index) {
    const Slot& slot = *neighbours_.reached(index, &Slot::entered, id_);
    const Bytes values = Bytes(slot.values).first(slot.vote.value_bytes);
    if (own_) {
      own_->add(slot.vote, values);
    } else {
      own_ = {slot.vote, {values.begin(), values.end()}};
    }
    own_outflow_ += slot.outflow;
    if (slot.entered_at > last_entered_at_) last = index;
    last_entered_at_ = std::max(last_entered_at_, slot.entered_at);
  }
  VoteHeader& header = own_->header;
  header.last_rank = neighbours_.rank_of(last);
  // Where every member hears from all others, the entry vote only serves to find a mismatch or a
  // loss of eager data. A small step is over before it is worth its messages.
  const bool is_urgent = header.needs_entry != 0 || header.dissenter >= 0;
  entry_due_ = is_urgent ? now : now + parts_.node.job.small_step();
}

bool Leader::run_entry_vote(Time now) {
  if (has_shown_entry_) return false;
  if (!entry_) {
    const auto is_entry = [](const VoteMessage& each) { return each.header.phase == Phase::entry; };
    if (now < entry_due_ && std::ranges::none_of(inbox_, is_entry)) return false;
    if (own_->header.is_last != 0 && !may_cast_last_vote()) return false;
    entry_.emplace(neighbours_.team().rounds(), *own_);
  }
  if (!count(*entry_)) return false;
  has_shown_entry_ = true;
  if (entry_->sum().commits()) {
    decide(entry_->sum(), now);
  } else {
    neighbours_.own().agreed = entry_->sum().header.agreed();
    neighbours_.own().all_entered.store(id_.stamp());
    if (!neighbours_.own().agreed || own_->header.needs_entry != 0) neighbours_.wake_all();
  }
  return true;
}

bool Leader::run_commit_vote(Time now) {
  if (!commit_) {
    if (!neighbours_.all_reached(&Slot::voted, id_) || !may_cast_last_vote()) return false;
    voted_at_ = now;
    VoteMessage vote = *own_;
    vote.header.phase = Phase::commit;
    vote.header.is_last = 1;
    vote.header.last_waited_us = static_cast<std::uint32_t>(std::clamp<std::int64_t>(
        (now - last_entered_at_) / std::chrono::microseconds(1), 0, UINT32_MAX));
    commit_.emplace(neighbours_.team().rounds(), std::move(vote));
  }
  if (!count(*commit_)) return false;
  const VoteMessage& decision = commit_->sum();
  decide(decision, voted_at_ - std::chrono::microseconds(decision.header.last_waited_us));
  return true;
}

bool Leader::run_confirmation() {
  deadline_ = kNever;
  if (!count(*confirmation_)) return false;
  show();
  return true;
}

/// The log must have room again afterwards.
bool Leader::keep_deposit() {
  const auto deposit = std::ranges::find(inbox_, Phase::deposit, phase_of);
  if (deposit == inbox_.end()) return true;
  has_deposit_ = true;
  return log_.note_unconfirmed(*deposit) && log_.has_room();
}

bool Leader::may_cast_last_vote() {
  if (neighbours_.team().nodes() == 1) return true;
  own_->header.needs_confirmation =
      is_returned(own_->header.arguments) && has_data_beside() ? 1 : 0;
  return log_.note_vote(id_, is_watch() || (own_->header.is_farewell() && !has_shown_entry_));
}

/// The step's own blocks have left the node by the time that anybody can decide it.
bool Leader::has_data_beside() const {
  return parts_.node.status.outflow.bytes() - own_outflow_ > kMostDataBeside;
}

bool Leader::count(Tally& tally) {
  return tally.advance(inbox_, [&](int position, Bytes message) { send(position, message); });
}

void Leader::send(int position, Bytes message) const {
  const Membership& team = neighbours_.team();
  parts_.transport.send(team.members()[team.members_at(position).front()], message,
                        is_watch() ? LinkNeed::at_standstill : LinkNeed::always);
}

void Leader::decide(const VoteMessage& decision, Time ready_at) {
  decision_ = &decision;
  ready_at_ = ready_at;
  if (decision.header.needs_confirmation != 0) return confirm();
  // The only other node decides from this one's vote.
  if (neighbours_.team().nodes() <= 2 || !is_returned(own_->header.arguments)) return show();
  deposit();
}

void Leader::confirm() {
  VoteMessage vote{own_->header, {}};
  vote.header.phase = Phase::confirmation;
  vote.header.value_bytes = 0;
  confirmation_.emplace(neighbours_.team().rounds(), std::move(vote));
  if (log_.note_unconfirmed(*decision_)) run_confirmation();
}

void Leader::deposit() {
  const std::vector<int> keepers = keepers_of(neighbours_.team().rounds());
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
bool Leader::show_once_deposited() {
  if (std::ranges::count(inbox_, Phase::receipt, phase_of) < awaited_receipts_ && has_data_beside())
    return false;
  show();
  return true;
}

void Leader::show() {
  if (!log_.note_decision(*decision_)) return;
  show_decision(neighbours_.own(), *decision_, ready_at_);
  neighbours_.wake_all();
}

std::vector<int> Leader::awaited_nodes() const {
  const Membership& team = neighbours_.team();
  std::vector<int> nodes;
  for (const Round& round : team.rounds()) {
    for (int part = 0; part < round.parts; ++part) {
      const bool heard = std::ranges::any_of(inbox_, [&](const VoteMessage& each) {
        return each.header.round == round.depth && each.header.part == part;
      });
      if (heard || part == round.own_part) continue;
      const int rank = team.members()[team.members_at(round.hear_from[part]).front()];
      nodes.push_back(parts_.node.job.places[rank].node);
    }
    if (!nodes.empty()) break;
  }
  return nodes;
}

}  // namespace landfall
