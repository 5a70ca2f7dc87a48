#include "agreement/tally.hpp"

#include <fmt/format.h>

#include "agreement/knomial.hpp"
#include "agreement/names.hpp"
#include "base/format.hpp"
#include "base/reduce.hpp"

namespace landfall {

void Tally::add_member(const Node& node, int local, const Vote& vote) {
  const LocalRank& rank = node.ranks[local];
  const Slot& slot = rank.queues->slots[vote.slot];
  const Descriptor& descriptor = slot.descriptor;
  if (voters_.empty()) find_place(node, rank, descriptor.roster);

  VoteMessage paper{descriptor.ballot, {}};
  if (vote.phase == Phase::commit) {
    paper.ballot.phase = Phase::commit;
    paper.ballot.is_last = 1;
  }
  append(paper.values, Bytes(slot.values).first(paper.ballot.value_bytes));
  add(static_cast<int>(descriptor.roster.member), std::move(paper));
  voters_.push_back({local, vote.slot, slot.ticket.load()});
}

void Tally::add_child(int child, VoteMessage paper) {
  if (std::ranges::count(heard_, child) != 0) return;
  add(kMaxRanks + child, std::move(paper));
  heard_.push_back(child);
}

void Tally::find_place(const Node& node, const LocalRank& rank, const Roster& roster) {
  const std::span nodes = roster.nodes(rank.memory.data());
  const auto position = static_cast<int>(roster.node_position);
  local_members_ = roster.local_members;
  if (position != 0) parent_ = nodes[knomial_parent(position, node.job.radix)];
  children_ = knomial_children(position, static_cast<int>(nodes.size()), node.job.radix);
  for (int& child : children_) child = nodes[child];
}

void Tally::add(int order, VoteMessage paper) {
  const VoteHeader& ballot = paper.ballot;
  if (!paper.values.empty()) values_[order] = std::move(paper.values);
  if (voters_.empty() && heard_.empty()) {
    total_ = ballot;
    return;
  }
  total_.add(ballot);
}

VoteMessage Tally::sum() const {
  VoteMessage paper{total_, {}};
  if (total_.dissenter >= 0) paper.ballot.value_bytes = 0;
  if (paper.ballot.value_bytes == 0) return paper;
  for (const auto& [order, values] : values_) {
    if (paper.values.empty()) {
      paper.values = values;
    } else {
      reduce_into(paper.values.data(), values, total_.arguments.scalar, total_.arguments.reduction);
    }
  }
  return paper;
}

std::string Tally::describe_wait(const Node& node) const {
  // The last vote of a destroyed plan. Its other members may keep theirs as long as they like.
  if (total_.arguments.planning == kFarewell && total_.dissenter < 0) return {};
  if (total_.arguments.operation == Operation::watch) return {};
  std::vector<std::string> missing;
  if (voters_.empty()) missing.push_back("its members on " + name_node(node.job, node.index));

  if (!voters_.empty() && voters_.size() < local_members_) {
    const LocalRank& first = node.ranks[voters_.front().local];
    const Slot& slot = first.queues->slots[voters_.front().slot];
    if (slot.ticket.load() != voters_.front().ticket) return {};  // Its plan is gone.
    const std::span members = slot.descriptor.roster.members(first.memory.data());
    std::vector<int> ranks;
    for (int local = 0; local < std::ssize(node.ranks); ++local) {
      const int rank = node.ranks[local].rank;
      const bool voted = std::ranges::count(voters_, local, &Voter::local) != 0;
      if (!voted && std::ranges::count(members, rank) != 0) ranks.push_back(rank);
    }
    missing.push_back(name_all("rank", ranks));
  }
  for (const int child : children_) {
    if (std::ranges::count(heard_, child) != 0) continue;
    missing.push_back(name_node(node.job, child) + " or a node that votes through it");
  }
  return fmt::format("{} step {} waits for {}", to_string(total_.arguments.operation),
                     total_.id.step, fmt::join(missing, ", and for "));
}

}  // namespace landfall
