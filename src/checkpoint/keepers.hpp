#pragma once

#include <cstdint>
#include <vector>

namespace landfall {

/// For each rank, the rank that keeps the second copy of its piece, or -1 in a job of one node.
///
/// A node's pieces all go to one other node, which is on another machine if there is one. Each node
/// keeps those of one, unless a machine has most of the nodes. `node_of` is by rank, and
/// `machine_of` by node.
std::vector<int> choose_keepers(const std::vector<int>& node_of,
                                const std::vector<std::uint64_t>& machine_of);

}  // namespace landfall
