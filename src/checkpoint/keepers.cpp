#include "checkpoint/keepers.hpp"

#include <algorithm>
#include <map>
#include <utility>

namespace landfall {

namespace {

/// By node, the one that keeps its pieces.
std::vector<int> pair_nodes(const std::vector<std::uint64_t>& machine_of) {
  const std::size_t nodes = machine_of.size();
  // A ring with each machine's nodes side by side, and a stride that clears the largest machine.
  std::map<std::uint64_t, std::vector<int>> on_machine;
  for (std::size_t node = 0; node < nodes; ++node) on_machine[machine_of[node]].push_back(node);
  std::vector<int> ring;
  std::size_t stride = 1;
  std::size_t start_of_largest = 0;
  for (const std::uint64_t machine : machine_of) {
    const std::vector<int> together = std::exchange(on_machine[machine], {});
    if (together.size() < nodes && together.size() > stride) {
      stride = together.size();
      start_of_largest = ring.size();
    }
    ring.insert(ring.end(), together.begin(), together.end());
  }
  std::rotate(ring.begin(), ring.begin() + start_of_largest, ring.end());

  std::vector<int> keeper_of(nodes);
  std::size_t next = stride;
  for (std::size_t at = 0; at < nodes; ++at, ++next) {
    // The nodes of a machine that has most of them go round the others more than once.
    if (at < stride && next == nodes) next = stride;
    keeper_of[ring[at]] = ring[at < stride ? next : (at + stride) % nodes];
  }
  return keeper_of;
}

}  // namespace

std::vector<int> choose_keepers(const std::vector<int>& node_of,
                                const std::vector<std::uint64_t>& machine_of) {
  const std::size_t nodes = machine_of.size();
  std::vector<int> keepers(node_of.size(), -1);
  if (nodes <= 1) return keepers;

  std::vector<std::vector<int>> ranks_on(nodes);
  for (std::size_t rank = 0; rank < node_of.size(); ++rank) ranks_on[node_of[rank]].push_back(rank);
  const std::vector<int> keeper_of = pair_nodes(machine_of);
  std::vector<std::size_t> taken(nodes);
  for (std::size_t rank = 0; rank < node_of.size(); ++rank) {
    const int other = keeper_of[node_of[rank]];
    keepers[rank] = ranks_on[other][taken[other]++ % ranks_on[other].size()];
  }
  return keepers;
}

}  // namespace landfall
