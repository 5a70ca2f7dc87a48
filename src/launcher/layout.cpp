#include "launcher/layout.hpp"

#include <algorithm>

#include "base/version.hpp"
#include "launcher/reject.hpp"
#include "settings/units.hpp"

namespace landfall {

JobLayout::JobLayout(std::optional<int> nodes, std::string_view ranks_per_node) {
  try {
    for (const std::string_view count : split(ranks_per_node, ','))
      node_sizes_.push_back(static_cast<int>(parse_count(count, 1, kMaxRanksPerNode)));
  } catch (const Error& error) {
    reject("--ranks-per-node: {}", error.what());
  }
  const int listed = static_cast<int>(node_sizes_.size());
  const int wanted = nodes.value_or(listed);
  if (wanted < 1 || wanted > kMaxNodes) {
    reject("--nodes: a job has 1 to {} nodes, not {}", kMaxNodes, wanted);
  }
  if (listed > 1 && listed != wanted) {
    reject("--ranks-per-node lists {} nodes, but --nodes is {}", listed, wanted);
  }
  node_sizes_.resize(wanted, node_sizes_.front());
  for (const int count : node_sizes_) first_ranks_.push_back(ranks() + count);
  if (ranks() > kMaxRanks) reject("a job has at most {} ranks, not {}", kMaxRanks, ranks());
}

int JobLayout::node_of(int rank) const {
  return static_cast<int>(std::ranges::upper_bound(first_ranks_, rank) - first_ranks_.begin()) - 1;
}

JobLayout JobLayout::first_nodes(int count) const {
  JobLayout smaller = *this;
  smaller.node_sizes_.resize(count);
  smaller.first_ranks_.resize(count + 1);
  return smaller;
}

std::string JobLayout::ranks_per_node() const {
  const bool are_equal = std::ranges::count(node_sizes_, node_sizes_.front()) == nodes();
  return are_equal ? std::to_string(node_sizes_.front())
                   : fmt::to_string(fmt::join(node_sizes_, ","));
}

std::string JobLayout::describe() const {
  return fmt::format("version {} with --nodes {} --ranks-per-node {}", own_version(), nodes(),
                     ranks_per_node());
}

std::string JobLayout::name_rank(int rank) const {
  return fmt::format("rank {} (node {})", rank, node_of(rank));
}

}  // namespace landfall
