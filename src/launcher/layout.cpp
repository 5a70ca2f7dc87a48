#include "launcher/layout.hpp"

#include <algorithm>

#include "base/version.hpp"
#include "launcher/reject.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

std::vector<int> parse_counts(std::string_view text) {
  std::vector<int> counts;
  try {
    for (const std::string_view count : split(text, ',')) {
      counts.push_back(static_cast<int>(parse_count(count, 1, kMaxRanksPerNode)));
    }
  } catch (const Error& error) {
    reject("--ranks-per-node: {}", error.what());
  }
  return counts;
}

}  // namespace

JobLayout::JobLayout(std::optional<int> nodes, std::string_view ranks_per_node) {
  std::vector<int> counts = parse_counts(ranks_per_node);
  const int listed = static_cast<int>(counts.size());
  const int wanted = nodes.value_or(listed);
  if (wanted < 1 || wanted > kMaxNodes) {
    reject("--nodes: a job has 1 to {} nodes, not {}", kMaxNodes, wanted);
  }
  if (listed > 1 && listed != wanted) {
    reject("--ranks-per-node lists {} nodes, but --nodes is {}", listed, wanted);
  }
  counts.resize(wanted, counts.front());
  for (const int count : counts) first_ranks_.push_back(ranks() + count);
  if (ranks() > kMaxRanks) reject("a job has at most {} ranks, not {}", kMaxRanks, ranks());
}

int JobLayout::node_of(int rank) const {
  return static_cast<int>(std::ranges::upper_bound(first_ranks_, rank) - first_ranks_.begin()) - 1;
}

std::string JobLayout::ranks_per_node() const {
  std::vector<int> counts(nodes());
  for (int node = 0; node < nodes(); ++node) counts[node] = first_rank(node + 1) - first_rank(node);
  if (std::ranges::count(counts, counts.front()) == nodes()) counts.resize(1);
  return fmt::format("{}", fmt::join(counts, ","));
}

std::string JobLayout::describe() const {
  return fmt::format("version {} with --nodes {} --ranks-per-node {}", own_version(), nodes(),
                     ranks_per_node());
}

std::string JobLayout::name_rank(int rank) const {
  return fmt::format("rank {} (node {})", rank, node_of(rank));
}

}  // namespace landfall
