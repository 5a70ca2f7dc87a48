#pragma once

#include <map>
#include <string>

#include "agreement/vote_message.hpp"
#include "shm/node.hpp"

namespace landfall {

/// One engine's count of one phase of one step: its own members' votes, and its children's sums.
class Tally {
 public:
  struct Voter {
    int local;
    std::uint16_t slot;
    std::uint64_t ticket;
  };

  void add_member(const Node& node, int local, const Vote& vote);
  void add_child(int child, VoteMessage paper);

  bool is_complete() const {
    return !voters_.empty() && voters_.size() == local_members_ &&
           heard_.size() == children_.size();
  }
  /// Values are combined in an order that depends only on the team, so that all runs agree.
  VoteMessage sum() const;

  /// A node, or -1 at the root.
  int parent() const { return parent_; }
  const std::vector<int>& children() const { return children_; }
  const std::vector<Voter>& voters() const { return voters_; }
  /// Whether the ranks here have cast the vote that can commit the step.
  bool may_commit() const { return is_complete() && total_.is_last != 0; }

  /// Says which operation waits for whom.
  std::string describe_wait(const Node& node) const;

 private:
  void find_place(const Node& node, const LocalRank& rank, const Roster& roster);
  void add(int order, VoteMessage paper);

  VoteHeader total_;
  std::map<int, std::vector<std::byte>> values_;
  std::vector<Voter> voters_;
  std::vector<int> heard_;

  // Unknown until the first local member votes.
  std::size_t local_members_ = 0;
  int parent_ = -1;
  std::vector<int> children_;
};

}  // namespace landfall
