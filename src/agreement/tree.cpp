#include "agreement/tree.hpp"

namespace landfall {

Tree::Tree(const Node& node, Links& links, std::function<void(const VoteMessage&)> on_commit)
    : node_(node), links_(links), on_commit_(std::move(on_commit)) {}

bool Tree::collect() {
  bool found = false;
  for (int local = 0; local < std::ssize(node_.ranks); ++local) {
    RankQueues& queues = *node_.ranks[local].queues;
    found |= queues.votes.drain([&](const Vote& vote) {
      const Key key{queues.slots[vote.slot].descriptor.ballot.id, vote.phase};
      Tally& tally = entries_[key].tally;
      tally.add_member(node_, local, vote);
      if (tally.is_complete()) complete_.push_back(key);
    });
  }
  return found;
}

void Tree::receive_vote(int child, VoteMessage paper) {
  const Key key{paper.ballot.id, paper.ballot.phase};
  Tally& tally = entries_[key].tally;
  tally.add_child(child, std::move(paper));
  if (tally.is_complete()) complete_.push_back(key);
}

void Tree::advance(Time now) {
  for (const Key& key : complete_) {
    const auto found = entries_.find(key);
    if (found == entries_.end()) continue;
    const Tally& tally = found->second.tally;
    if (tally.parent() < 0) {
      decide(tally.sum(), now);
    } else {
      links_.send(tally.parent(), Kind::vote, tally.sum(), now);
    }
  }
  complete_.clear();
}

void Tree::decide(const VoteMessage& decision, Time now) {
  const auto found = entries_.find({decision.ballot.id, decision.ballot.phase});
  if (found == entries_.end() || !found->second.tally.is_complete()) return;
  for (const int child : found->second.tally.children()) {
    links_.send(child, Kind::decision, decision, now);
  }
  if (decision.commits()) on_commit_(decision);
  adopt(decision, now);
}

void Tree::adopt(const VoteMessage& decision, Time now) {
  const auto entry = entries_.extract({decision.ballot.id, decision.ballot.phase});
  if (entry) tell_voters(entry.mapped().tally, decision, now);
}

void Tree::tell_voters(const Tally& tally, const VoteMessage& decision, Time now) {
  const VoteHeader& ballot = decision.ballot;
  const bool starts_puts = ballot.is_last == 0 && ballot.agreed();
  for (const Tally::Voter& voter : tally.voters()) {
    RankQueues& queues = *node_.ranks[voter.local].queues;
    Slot& slot = queues.slots[voter.slot];
    if (slot.ticket.load() != voter.ticket) continue;  // A plan took its release back.
    if (ballot.phase == Phase::ready) {
      slot.ready_at = now;
      slot.last_rank = ballot.last_rank;
    }
    if (starts_puts) {
      slot.ready.store(voter.ticket);
      node_.waker.wake_thread(node_.job.lane_of_local(voter.local));
    } else {
      slot.decision = ballot;
      std::copy(decision.values.begin(), decision.values.end(), slot.values.begin());
      slot.decided.store(voter.ticket);
      node_.waker.wake_rank(queues.caller_bell);
    }
  }
}

std::vector<StepId> Tree::undecided() const {
  std::vector<StepId> steps;
  for (const auto& [key, entry] : entries_) {
    if (entry.tally.may_commit()) steps.push_back(key.first);
  }
  return steps;
}

std::vector<std::string> Tree::long_waits(Time now, Duration patience) {
  std::vector<std::string> lines;
  for (auto& [key, entry] : entries_) {
    entry.first_seen = std::min(entry.first_seen, now);
    if (entry.reported || entry.tally.is_complete() || now - entry.first_seen < patience) continue;
    entry.reported = true;
    std::string line = entry.tally.describe_wait(node_);
    if (!line.empty()) lines.push_back(std::move(line));
  }
  return lines;
}

}  // namespace landfall
