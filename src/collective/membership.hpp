#pragma once

#include <span>
#include <vector>

#include "shm/job_map.hpp"

namespace landfall {

/// A team as one of its members sees it: who is on which node, and who does what for a node.
/// Members are team ranks. A position is a node's place among the team's nodes.
class Membership {
 public:
  using Members = std::span<const std::uint16_t>;

  /// `members` are world ranks in team order.
  Membership(const JobMap& job, int rank, const std::vector<int>& members);

  const JobMap& job() const { return job_; }
  int member() const { return member_; }
  int size() const { return static_cast<int>(ranks_.size()); }
  /// Their world ranks.
  std::span<const std::uint16_t> members() const { return ranks_; }

  int nodes() const { return static_cast<int>(starts_.size()) - 1; }
  int position_of(int member) const { return seats_[member].position; }
  Members members_at(int position) const {
    return Members(by_node_).subspan(starts_[position], starts_[position + 1] - starts_[position]);
  }
  /// Those on this rank's node, itself included. The first is their leader.
  Members neighbours() const { return members_at(position_of(member_)); }
  /// This rank among them.
  int index() const { return index_of(member_); }
  int index_of(int member) const { return seats_[member].index; }
  std::size_t most_on_a_node() const { return most_on_a_node_; }
  /// How many ranks its nodes have, members or not.
  int ranks_on_its_nodes() const { return ranks_on_its_nodes_; }
  bool is_remote(int member) const { return position_of(member) != position_of(member_); }

  /// The other nodes, in the order of a round-robin tournament: both ends of a pair come to each
  /// other in the same round, so that their blocks cross, and no node has two partners at once.
  Members partners() const { return partners_; }
  int round_with(int position) const;
  /// How many rounds that tournament has.
  int meetings() const { return nodes() - 1 + nodes() % 2; }

  /// The members on other nodes, in an order in which no two ranks start with the same.
  Members remote() const { return remote_; }
  /// Those of them to whom this rank carries all its node's small blocks, which so fill a train.
  Members carried() const { return carried_; }
  /// The member at `position` that takes a shared block from `source` for its whole node.
  int proxy(int source, std::uint64_t bytes, int position) const;

 private:
  struct Seat {
    std::uint16_t position;
    std::uint16_t index;
  };

  void list_remote_members();

  const JobMap& job_;
  std::vector<std::uint16_t> ranks_;
  int member_;
  std::vector<Seat> seats_;
  std::vector<std::uint16_t> by_node_;
  std::vector<std::uint16_t> starts_;  ///< In by_node_, for each position and for the end.
  std::vector<std::uint16_t> partners_;
  std::vector<std::uint16_t> remote_;
  std::vector<std::uint16_t> carried_;
  std::size_t most_on_a_node_ = 0;
  int ranks_on_its_nodes_ = 0;
};

/// From this size on, a block fills enough of a train by itself. See journal/who-sends.md.
inline constexpr std::uint64_t kLargeBlockBytes = 48 << 10;

}  // namespace landfall
