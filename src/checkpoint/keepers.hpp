#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace landfall {

/// Where a node is. Nodes with an equal value may be lost together.
struct Site {
  std::uint64_t boot = 0;
  std::uint64_t host = 0;
  std::uint64_t domain = 0;  ///< As the user has named it, or 0.
  std::uint64_t leaf = 0;    ///< Its switch, in Slurm's topology.
  /// Orders the nodes where their numbers do not: a spare is no neighbour of those that it joins.
  std::uint64_t launcher = 0;
  std::uint64_t coordinates = 0;  ///< 1 if its launcher is a coordinator.
};

/// How many nodes away a node's second copies lie, if nothing is known of domains or switches.
constexpr int keeper_distance(int nodes) { return std::max(1, (nodes - 1) / 2); }

/// For each rank, the rank that keeps the second copy of its piece, or -1 in a job of one node.
///
/// A node's pieces all go to one other node, about half the job away. That is in another domain if
/// there is one, or else on another machine. Each node keeps those of one, unless a domain or
/// machine has most of the nodes. A switch that has most is not avoided, since nobody has asked for
/// the memory that this would take. `node_of` is by rank, and `sites` by node.
std::vector<int> choose_keepers(const std::vector<int>& node_of, const std::vector<Site>& sites);

/// For each rank, the rank that keeps a third copy, or -1. A piece gets one where both others must
/// lie with coordinators. It goes to a follower that keeps nothing else, and so has the memory.
std::vector<int> choose_third_keepers(const std::vector<int>& node_of,
                                      const std::vector<Site>& sites);

}  // namespace landfall
