#include "vote/inboxes.hpp"

namespace landfall {

void Inboxes::forget(std::uint64_t context) {
  last_decided_.erase(context);
  inboxes_.erase(inboxes_.lower_bound({context, 0}), inboxes_.upper_bound({context, UINT64_MAX}));
  forgotten_.add(context);
}

void Inboxes::on_decided(const StepId& id) {
  last_decided_.at(id.context) = id.step;
  inboxes_.erase(id);
}

bool Inboxes::is_decided(const StepId& id) const {
  const auto last = last_decided_.find(id.context);
  return last == last_decided_.end() ? forgotten_.contains(id.context) : id.step <= last->second;
}

std::optional<StepId> Inboxes::receive(int sender, Bytes message, Transport& transport) {
  std::optional<VoteMessage> vote = VoteMessage::read(message);
  if (!vote) return std::nullopt;
  const StepId id = vote->header.id;
  if (vote->header.phase == Phase::deposit && vote->header.needs_confirmation != 0) {
    VoteHeader receipt;
    receipt.id = id;
    receipt.phase = Phase::receipt;
    transport.send(sender, bytes_of(receipt), LinkNeed::always);
  }
  // These follow this node's own vote, so a step without an inbox is over, however long ago.
  if (vote->header.phase >= Phase::deposit && !inboxes_.contains(id)) return id;
  if (!is_decided(id)) inboxes_[id].push_back(std::move(*vote));
  return id;
}

Stake Inboxes::stake_of(
    Bytes message, int node, const NodeStatus& status,
    const std::function<const VoteHeader*(std::uint64_t context)>& own_vote) const {
  const std::optional<VoteHeader> vote = take<VoteHeader>(message);
  if (!vote) return Stake::needed;
  if (is_unawaited_farewell(*vote)) return Stake::farewell;
  // This node has voted there, and a context lasts until its steps are decided.
  const bool is_decided_here = !last_decided_.contains(vote->id.context) || is_decided(vote->id);
  // If both ends have decided a step, only the acknowledgment of its vote can be missing.
  const bool misses_none = status.misses_no_vote[node].load(std::memory_order_relaxed);
  if (misses_none && is_decided_here) return Stake::spent_vote;
  if (!is_decided_here) {
    // No call here waits for a farewell's decision, whoever else's votes the sum has taken in.
    const VoteHeader* own = own_vote(vote->id.context);
    if (own == nullptr || own->id != vote->id || !own->is_farewell()) return Stake::needed;
  }
  return status.unmissed_steps[node].include(vote->id) ? Stake::spent_vote : Stake::missed_vote;
}

/// Whether no call is known to wait for it. The vote of a member that has started the plan reaches
/// every node that holds it up.
bool Inboxes::is_unawaited_farewell(const VoteHeader& vote) const {
  if (!vote.is_farewell()) return false;
  const auto inbox = inboxes_.find(vote.id);
  return inbox == inboxes_.end() ||
         std::ranges::all_of(inbox->second, &VoteHeader::is_farewell, &VoteMessage::header);
}

}  // namespace landfall
