#include "vote/vote_log.hpp"

namespace landfall {
namespace {

/// Each is followed by a StepId or a VoteMessage.
enum class Record : std::uint8_t { vote, decision };

}  // namespace

bool VoteLogWriter::has_room() const {
  return log_.room() >= 2 * sizeof(Record) + sizeof(StepId) + sizeof(VoteHeader) + kMaxVoteValues;
}

bool VoteLogWriter::note_vote(const StepId& id) {
  std::vector<std::byte> record;
  append(record, bytes_of(Record::vote));
  append(record, bytes_of(id));
  return write(record, false);
}

bool VoteLogWriter::note_decision(const VoteMessage& decision) {
  std::vector<std::byte> record;
  append(record, bytes_of(Record::decision));
  decision.write(record);
  const Operation operation = decision.header.arguments.operation;
  return write(record, operation == Operation::join || operation == Operation::leave);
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
    std::vector<VoteMessage>& unshown = unshown_[local];
    records_.clear();
    node_.ranks[local].queues->vote_log.drain([&](std::byte byte) { records_.push_back(byte); });
    for (Bytes rest = records_; const std::optional<Record> kind = take<Record>(rest);) {
      if (kind == Record::vote) {
        const StepId id = take<StepId>(rest).value_or(StepId{});
        in_doubt_[id.context] = id.step;
      } else if (std::optional<VoteMessage> decision = VoteMessage::read(rest)) {
        in_doubt_.erase(decision->header.id.context);
        on_decision(unshown.emplace_back(std::move(*decision)));
      }
    }
    if (unshown.size() > 1 && !node_.has_halted())
      unshown.erase(unshown.begin(), unshown.end() - 1);
  }
}

std::vector<StepId> VoteLedger::undecided() const {
  std::vector<StepId> steps;
  steps.reserve(in_doubt_.size());
  for (const auto& [context, step] : in_doubt_) steps.push_back({context, step});
  return steps;
}

void VoteLedger::publish_verdict(std::span<const VoteMessage> decisions) const {
  NodeStatus& status = node_.status;
  std::vector<std::byte> verdict;
  for (const std::vector<VoteMessage>& of_rank : unshown_) {
    for (const VoteMessage& decision : of_rank) decision.write(verdict);
  }
  for (const VoteMessage& decision : decisions) {
    if (in_doubt_.contains(decision.header.id.context)) decision.write(verdict);
  }
  verdict.resize(std::min(verdict.size(), status.verdict.size()));
  std::ranges::copy(verdict, status.verdict.begin());
  status.verdict_bytes.store(verdict.size());
}

std::optional<VoteMessage> find_in_verdict(const NodeStatus& status, const StepId& id) {
  Bytes rest = Bytes(status.verdict).first(status.verdict_bytes.load());
  while (std::optional<VoteMessage> decision = VoteMessage::read(rest)) {
    if (decision->header.id == id) return decision;
  }
  return std::nullopt;
}

}  // namespace landfall
