#include "collective/step.hpp"

#include "base/assert.hpp"
#include "base/format.hpp"
#include "shm/names.hpp"

namespace landfall {
namespace {

constexpr Duration kPatience = std::chrono::minutes(1);

}  // namespace

Step::Step(const StepParts& parts, Neighbourhood& neighbours, const VoteHeader& vote,
           const Schedule* schedule, const std::vector<VoteMessage>& inbox)
    : parts_(parts),
      neighbours_(neighbours),
      vote_{vote, {}},
      schedule_(schedule),
      send_loan_(parts.memory.loans(), schedule != nullptr ? schedule->send().lent() : nullptr),
      receive_loan_(parts.memory.loans(),
                    schedule != nullptr ? schedule->receive().lent() : nullptr),
      region_(vote.id.region(vote.arguments)) {
  VoteHeader& header = vote_.header;
  header.voter = parts.node.ranks[parts.local].rank;
  header.last_rank = static_cast<std::int16_t>(header.voter);
  header.is_last = schedule == nullptr ? 1 : 0;
  header.needs_entry = schedule == nullptr || schedule->awaits_entry() || !may_vote_early() ? 1 : 0;
  if (neighbours.team().index() == 0) leader_.emplace(parts, neighbours, vote.id, inbox);
}

void Step::mark_ready(Fraction ready, std::uint64_t mark) {
  LANDFALL_ASSERT(state_ == State::released && !(ready < ready_) && ready.done < ready.all);
  is_marked_ = true;
  ready_ = ready;
  ready_mark_ = mark;
}

void Step::start(Bytes values, std::uint64_t mark, Time now) {
  LANDFALL_ASSERT(state_ == State::released && values.size() <= kMaxVoteValues);
  vote_.values.assign(values.begin(), values.end());
  vote_.header.value_bytes = static_cast<std::uint16_t>(values.size());
  mark_ = mark;
  staged_ = 0;  // An early part may be half copied.
  started_at_ = now;
  state_ = State::started;
}

bool Step::prepare(Time now, bool may_stage) {
  if (is_held_ && !is_held_(now)) hasten();
  bool worked = !is_held_ && state_ == State::started && parts_.is_flushed(mark_);
  if (lacks_pages() && may_stage) schedule_->lent_receive().fault_in(parts_.memory, faulted_in_);
  if (lacks_pages()) return true;
  if (worked && (schedule_ == nullptr || (may_stage && schedule_->stage(staged_, sent()))))
    enter(now);
  worked |= state_ >= State::entered && learn_entry();
  if (!transfer_ && !has_stopped_ && may_open())
    transfer_.emplace(parts_, neighbours_, *schedule_, id(), region_);
  return send_early(may_stage) || worked;
}

bool Step::has_unsent_part() const {
  return state_ == State::released && sent() < ready_ && !has_stopped_ &&
         schedule_->may_send_early();
}

bool Step::send_early(bool may_stage) {
  if (!has_unsent_part() || !transfer_) return false;
  if (!(sent() < leaving_)) {
    if (!parts_.is_flushed(ready_mark_)) return false;
    leaving_ = ready_;
  }
  const BlockPart part = schedule_->part(sent(), leaving_);
  if (!may_stage || !schedule_->stage_early(staged_, part)) return true;
  staged_ = 0;
  // P6: these bytes may hold up another step's vote.
  outflow_.set(parts_.node.status.outflow, static_cast<std::int64_t>(schedule_->sent_bytes()));
  transfer_->send_early(part);
  return true;
}

void Step::withdraw() {
  stop(Closing::cancel);
  outflow_.set(parts_.node.status.outflow, 0);
}

bool Step::advance(Time now, bool may_stage) {
  if (state_ == State::closing) return leave();
  const State before = state_;
  bool worked = prepare(now, may_stage);
  if (state_ < State::entered) return worked;

  if (transfer_) worked |= transfer_->advance(all_entered_, now);
  if (state_ == State::entered && may_vote()) cast_vote(now);
  if (leader_) worked |= leader_->advance(now);
  return learn_decision() || worked || state_ != before;
}

bool Step::is_packed() const {
  if (schedule_->packs_late()) return packed_ == schedule_->send().copy_bytes();
  return !schedule_->is_in_place() || state_ != State::released;
}

bool Step::may_open() const {
  return schedule_ != nullptr && (all_entered_ || !schedule_->awaits_entry()) && is_packed() &&
         (state_ >= State::entered || (state_ == State::released && parts_.is_flushed(mark_)));
}

bool Step::pack() {
  if (schedule_ == nullptr || !schedule_->packs_late() || !all_entered_ || !agreed_) return false;
  if (!schedule_->pack(packed_)) return false;
  if (!is_packed()) return true;
  neighbours_.own().packed.store(id().stamp());
  neighbours_.wake_all();
  return true;
}

void Step::enter(Time now) {
  Slot& slot = neighbours_.own();
  slot.region = region_;
  if (schedule_ != nullptr) {
    parts_.memory.loans().publish();
    slot.send = schedule_->shown_send().blocks;
    slot.lends_send = schedule_->shown_send().is_lent;
    // Carriers take only whole blocks.
    slot.sends_own = schedule_->sends_own() || sent().done != 0;
    slot.packs_late = schedule_->packs_late();
    slot.awaits_entry = schedule_->awaits_entry();
  }
  slot.outflow = schedule_ != nullptr ? static_cast<std::int64_t>(schedule_->sent_bytes()) : 0;
  outflow_.set(parts_.node.status.outflow, slot.outflow);
  slot.vote = vote_.header;
  slot.entered_at = now;
  std::ranges::copy(vote_.values, slot.values.begin());
  slot.entered.store(id().stamp());
  state_ = State::entered;

  if (schedule_ != nullptr && !schedule_->awaits_entry() && !schedule_->copies_last()) {
    neighbours_.wake_all();
  } else {
    neighbours_.wake_leader_if_all_reached(&Slot::entered, id());
    if (schedule_ != nullptr && schedule_->copies_last()) wake_readers();
  }
}

/// Wakes the neighbours that have only copies left to make, of which one is from this rank.
void Step::wake_readers() {
  for (int index = 0; index < neighbours_.size(); ++index) {
    if (schedule_->send().block(neighbours_.team().neighbours()[index]).bytes != 0 &&
        neighbours_.reached(index, &Slot::landed, id()) != nullptr)
      neighbours_.wake(index);
  }
}

bool Step::learn_entry() {
  const Slot* leader = all_entered_ ? nullptr : neighbours_.reached(0, &Slot::all_entered, id());
  if (leader == nullptr) return false;
  all_entered_ = true;
  agreed_ = leader->agreed;
  if (!agreed_) stop(Closing::cancel);
  return !agreed_ || vote_.header.needs_entry != 0;
}

/// P5: a vote says that this rank's blocks are in place, and that it outlived the last entry.
bool Step::may_vote() const {
  if (!agreed_ || schedule_ == nullptr) return all_entered_ && has_given_back();
  return transfer_ && transfer_->is_complete() && (all_entered_ || may_vote_early());
}

/// Blocks from all members show their entries. An allreduce without those takes a second step.
bool Step::may_vote_early() const {
  return schedule_->hears_from_all() || vote_.header.arguments.operation == Operation::allreduce;
}

void Step::cast_vote(Time now) {
  // A neighbour whose call has failed may have reused its buffer while this rank copied from it.
  if (parts_.node.has_halted()) return;
  neighbours_.own().voted.store(id().stamp());
  neighbours_.wake_leader_if_all_reached(&Slot::voted, id());
  voted_at_ = now;
  state_ = State::voted;
}

bool Step::learn_decision() {
  const Slot* leader = neighbours_.reached(0, &Slot::decided, id());
  if (leader == nullptr) return false;
  const Bytes result = Bytes(leader->result).first(leader->decision.value_bytes);
  finish({leader->decision, {result.begin(), result.end()}}, leader->ready_at);
  return true;
}

/// A commit stands for every acknowledgment, so it cancels what the transport still holds.
void Step::finish(VoteMessage decision, Time ready_at) {
  LANDFALL_ASSERT(state_ == State::voted || (state_ == State::entered && schedule_ == nullptr));
  stop(decision.header.agreed() ? Closing::commit : Closing::cancel);
  outflow_.set(parts_.node.status.outflow, 0);
  leader_.reset();
  decision_ = std::move(decision);
  ready_at_ = ready_at;
  state_ = State::closing;
  leave();
}

void Step::stop(Closing closing) {
  has_stopped_ = true;
  if (transfer_) transfer_->close(closing);
}

bool Step::leave() {
  if (!has_given_back()) return false;
  transfer_.reset();
  state_ = State::decided;
  return true;
}

void Step::settle() {
  if (state_ == State::closing) leave();
  if (state_ >= State::entered && state_ < State::closing) learn_decision();
}

bool Step::is_background() const {
  const Arguments& arguments = vote_.header.arguments;
  return arguments.planning == kFarewell || arguments.operation == Operation::watch;
}

StepReport Step::report(Time now) const {
  const Time ready_at = std::clamp(ready_at_, started_at_, now);
  const Time voted_at = std::clamp(voted_at_, ready_at, now);
  return {id().step, ready_at - started_at_, voted_at - ready_at, now - voted_at,
          decision_.header.last_rank};
}

void Step::complain_if_stuck(Time now) {
  if (state_ < State::entered || all_entered_ || complained_ || is_background()) return;
  if (now - started_at_ < kPatience) return;
  complained_ = true;
  std::vector<int> ranks;
  for (int index = 0; index < neighbours_.size(); ++index) {
    const bool has_entered = neighbours_.reached(index, &Slot::entered, id()) != nullptr;
    if (has_entered && index < neighbours_.team().index()) return;  // One speaks for the node.
    if (!has_entered) ranks.push_back(neighbours_.rank_of(index));
  }
  std::ranges::sort(ranks);
  std::vector<std::string> missing;
  if (!ranks.empty()) missing.push_back(name_all("rank", ranks));
  for (const int node : leader_ ? leader_->awaited_nodes() : std::vector<int>())
    missing.push_back(name_node(parts_.node.job, node) + " or a node that votes through it");
  if (missing.empty()) return;
  parts_.log(fmt::format("for a minute now, {} step {} waits for {}",
                         to_string(vote_.header.arguments.operation), id().step,
                         fmt::join(missing, ", and for ")));
}

}  // namespace landfall
