#include "vote/vote_log.hpp"

namespace landfall {
namespace {

/// Each is followed by the offset of the leader's slot, and a StepId or a VoteMessage. A vote ends
/// with its Waiter.
enum class Record : std::uint8_t { entry, vote, unconfirmed, decision };

std::vector<std::byte> begin_record(Record kind, std::uint64_t slot) {
  std::vector<std::byte> record;
  append(record, bytes_of(kind));
  append(record, bytes_of(slot));
  return record;
}

bool is_for_engines(Operation operation) {
  return operation == Operation::join || operation == Operation::leave;
}

}  // namespace

void show_decision(Slot& slot, const VoteMessage& decision, Time ready_at) {
  slot.decision = decision.header;
  slot.ready_at = ready_at;
  std::ranges::copy(decision.values, slot.result.begin());
  slot.decided.store(decision.header.id.stamp());
}

bool VoteLogWriter::has_room() const {
  return log_.room() >= 4 * (sizeof(Record) + sizeof slot_) +
                            2 * (sizeof(StepId) + sizeof(Waiter)) +
                            2 * (sizeof(VoteHeader) + kMaxVoteValues);
}

void VoteLogWriter::note_entry(const StepId& id) {
  std::vector<std::byte> record = begin_record(Record::entry, slot_);
  append(record, bytes_of(id));
  write(record, false);
}

bool VoteLogWriter::note_vote(const StepId& id, Waiter waiter) {
  std::vector<std::byte> record = begin_record(Record::vote, slot_);
  append(record, bytes_of(id));
  append(record, bytes_of(waiter));
  return write(record, false);
}

bool VoteLogWriter::note_unconfirmed(const VoteMessage& decision) {
  std::vector<std::byte> record = begin_record(Record::unconfirmed, slot_);
  decision.write(record);
  return write(record, false);
}

bool VoteLogWriter::note_decision(const VoteMessage& decision) {
  std::vector<std::byte> record = begin_record(Record::decision, slot_);
  decision.write(record);
  return write(record, is_for_engines(decision.header.arguments.operation));
}

bool VoteLogWriter::write(Bytes record, bool is_urgent) {
  const bool had_room = log_.room() > VoteLog::capacity() / 2;
  log_.push(record);
  // The engine needs the rest only after a failure, and reads it with each heartbeat.
  if (is_urgent || (had_room && log_.room() <= VoteLog::capacity() / 2))
    node_.waker.wake_thread(kControl);
  return !node_.has_halted();
}

void VoteLedger::read_logs(const std::function<void(const VoteMessage&)>& on_decision) {
  for (std::size_t local = 0; local < node_.ranks.size(); ++local) {
    RankQueues& queues = *node_.ranks[local].queues;
    read_log(queues.vote_log, local, unshown_[2 * local], on_decision);
    read_log(queues.tellers_log, local, unshown_[2 * local + 1], on_decision);
  }
}

void VoteLedger::read_log(VoteLog& log, std::size_t local, std::vector<Unshown>& unshown,
                          const std::function<void(const VoteMessage&)>& on_decision) {
  std::vector<std::byte> records;
  log.drain([&](std::byte byte) { records.push_back(byte); });
  for (Bytes rest = records; const std::optional<Record> kind = take<Record>(rest);) {
    const SlotPlace slot{local, take<std::uint64_t>(rest).value_or(0)};
    if (kind == Record::entry) {
      const StepId id = take<StepId>(rest).value_or(StepId{});
      entries_[id.context] = {id.step};
    } else if (kind == Record::vote) {
      const StepId id = take<StepId>(rest).value_or(StepId{});
      entries_.erase(id.context);
      in_doubt_[id.context] = {id.step, slot, take<Waiter>(rest).value_or(Waiter::own_call), date_};
    } else if (std::optional<VoteMessage> decision = VoteMessage::read(rest)) {
      // No other node can ask about a step that has not left this one.
      const Operation operation = decision->header.arguments.operation;
      if (in_doubt_.contains(decision->header.id.context) || is_for_engines(operation))
        on_decision(*decision);
      if (kind == Record::unconfirmed) continue;
      in_doubt_.erase(decision->header.id.context);
      unshown.push_back({std::move(*decision), slot});
    }
  }
  if (unshown.size() > 1 && !node_.has_halted()) unshown.erase(unshown.begin(), unshown.end() - 1);
}

std::vector<StepId> VoteLedger::undecided() const {
  std::vector<StepId> steps;
  steps.reserve(in_doubt_.size());
  for (const auto& [context, doubt] : in_doubt_) steps.push_back({context, doubt.step});
  return steps;
}

Duration VoteLedger::longest_doubt(Time now, bool other_nodes_wait) {
  Time oldest = now;
  for (auto& [context, doubt] : in_doubt_) {
    doubt.since = std::min(doubt.since, now);
    if (doubt.waiter == Waiter::own_call ||
        (doubt.waiter == Waiter::other_node && other_nodes_wait))
      oldest = std::min(oldest, doubt.since);
  }
  return now - oldest;
}

StepFilter VoteLedger::open_steps(Time now, Duration least) {
  StepFilter steps;
  const auto add_old = [&](auto& by_context) {
    for (auto& [context, open] : by_context) {
      open.since = std::min(open.since, now);
      if (now - open.since >= least) steps.add({context, open.step});
    }
  };
  add_old(entries_);
  add_old(in_doubt_);
  return steps;
}

void VoteLedger::publish_verdict(std::span<const VoteMessage> decisions) const {
  for (const std::vector<Unshown>& of_rank : unshown_) {
    for (const auto& [decision, slot] : of_rank) show(slot, decision);
  }
  for (const VoteMessage& decision : decisions) {
    const auto doubt = in_doubt_.find(decision.header.id.context);
    if (doubt != in_doubt_.end()) show(doubt->second.slot, decision);
  }
}

/// A leader that was paused after its log may wake and write too, but it writes the same decision.
void VoteLedger::show(const SlotPlace& place, const VoteMessage& decision) const {
  node_.ranks[place.local].visit({place.offset, sizeof(Slot)}, [&](std::byte* bytes) {
    Slot& slot = *reinterpret_cast<Slot*>(bytes);
    const std::uint64_t stamp = decision.header.id.stamp();
    if (slot.entered.load() == stamp && slot.decided.load() != stamp)
      show_decision(slot, decision, kNever);
  });
}

}  // namespace landfall
