#include "collective/leader.hpp"

namespace landfall {
namespace {

constexpr Duration kFullLogPause = std::chrono::milliseconds(1);
/// A port that can carry the heartbeats passes this in less than a harmless time.
constexpr std::int64_t kMostDataBeside = 8 << 10;

}  // namespace

bool Leader::advance(Time now) {
  if (!own_ && !neighbours_.all_reached(&Slot::entered, id_)) return false;
  if (!own_) sum_neighbours(now);
  deadline_ = now + kFullLogPause;
  if (!log_.has_room()) return false;
  if (confirmation_) return run_confirmation();
  if (run_commit_vote(now)) return true;
  const bool shown = run_entry_vote(now);
  deadline_ = entry_ ? kNever : entry_due_;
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

bool Leader::may_cast_last_vote() {
  if (neighbours_.team().nodes() == 1) return true;
  own_->header.needs_confirmation = has_data_beside() ? 1 : 0;
  return log_.note_vote(id_, is_watch() || (own_->header.is_farewell() && !has_shown_entry_));
}

/// The step's own blocks have left the node by the time that anybody can decide it.
bool Leader::has_data_beside() const {
  const Arguments& arguments = own_->header.arguments;
  const Operation operation = arguments.operation;
  // Engines act on the first two as soon as they are logged, and no call returns the others.
  if (operation == Operation::join || operation == Operation::leave ||
      operation == Operation::watch || arguments.planning == kFarewell)
    return false;
  return parts_.node.status.outflow.bytes() - own_outflow_ > kMostDataBeside;
}

bool Leader::count(Tally& tally) {
  return tally.advance(inbox_, [&](int position, Bytes message) {
    const Membership& team = neighbours_.team();
    parts_.transport.send(team.members()[team.members_at(position).front()], message,
                          is_watch() ? LinkNeed::at_standstill : LinkNeed::always);
  });
}

void Leader::decide(const VoteMessage& decision, Time ready_at) {
  decision_ = &decision;
  ready_at_ = ready_at;
  if (decision.header.needs_confirmation == 0) return show();
  if (!log_.note_unconfirmed(decision)) return;
  VoteMessage vote{own_->header, {}};
  vote.header.phase = Phase::confirmation;
  vote.header.value_bytes = 0;
  confirmation_.emplace(neighbours_.team().rounds(), std::move(vote));
  run_confirmation();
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
