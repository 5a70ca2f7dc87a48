#include "checkpoint/keepers.hpp"

#include <algorithm>
#include <map>

namespace landfall {

std::vector<int> choose_keepers(const std::vector<int>& node_of,
                                const std::vector<std::uint64_t>& machine_of) {
  const std::size_t nodes = machine_of.size();
  std::vector<int> keepers(node_of.size(), -1);
  if (nodes <= 1) return keepers;

  // A ring with each machine's nodes side by side, and a stride that clears the largest machine.
  std::map<std::uint64_t, std::vector<int>> on_machine;
  for (std::size_t node = 0; node < nodes; ++node) on_machine[machine_of[node]].push_back(node);
  std::vector<int> ring;
  std::size_t stride = 1;
  for (const std::uint64_t machine : machine_of) {
    const std::vector<int> together = std::move(on_machine[machine]);
    on_machine[machine].clear();
    ring.insert(ring.end(), together.begin(), together.end());
    if (together.size() < nodes) stride = std::max(stride, together.size());
  }

  std::vector<std::vector<int>> ranks_on(nodes);
  for (std::size_t rank = 0; rank < node_of.size(); ++rank) ranks_on[node_of[rank]].push_back(rank);
  for (std::size_t at = 0; at < nodes; ++at) {
    const std::vector<int>& owners = ranks_on[ring[at]];
    const std::vector<int>& others = ranks_on[ring[(at + stride) % nodes]];
    for (std::size_t local = 0; local < owners.size(); ++local) {
      keepers[owners[local]] = others[local % others.size()];
    }
  }
  return keepers;
}

}  // namespace landfall
