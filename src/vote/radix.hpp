#pragma once

#include "shm/node.hpp"
#include "vote/recursive_k.hpp"
#include "vote/vote_message.hpp"

namespace landfall {

/// The radix at which `size` nodes finish a vote soonest. See journal/cheaper-commit.md.
int cheapest_radix(int size, HopCost hop);

/// What this node has seen of a hop to `peer`.
HopCost measure_hop(const Node& node, int peer);

/// The rounds of one team's or plan's votes, for one node. Each step takes its `hop` from the last
/// decision, which is the same on all nodes, so they all change their radix together.
class Meetings {
 public:
  Meetings() = default;
  Meetings(int position, int size) : position_(position), size_(size) {}

  int position() const { return position_; }
  int size() const { return size_; }
  /// They last until a call with another `hop`.
  std::span<const Round> rounds(const JobMap& job, HopCost hop);

 private:
  int position_ = 0;
  int size_ = 1;
  std::optional<HopCost> hop_;
  std::vector<Round> rounds_;
};

}  // namespace landfall
