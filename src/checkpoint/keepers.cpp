#include "checkpoint/keepers.hpp"

#include <map>
#include <numeric>
#include <set>

namespace landfall {

namespace {

using Level = std::uint64_t Site::*;

/// The first in which the nodes differ. Machines may share a name, and containers on one may not,
/// so kernels come before hosts. But clones of a running virtual machine share their boot id.
Level find_level(const std::vector<Site>& sites) {
  for (const Level level : {&Site::domain, &Site::boot}) {
    if (std::ranges::count(sites, sites[0].*level, level) < std::ssize(sites)) return level;
  }
  return &Site::host;
}

/// Moves each node up to the first that is equal to it in `level`.
void gather(std::vector<int>& ring, const std::vector<Site>& sites, Level level) {
  std::map<std::uint64_t, std::size_t> turns;
  for (const int node : ring) turns.try_emplace(sites[node].*level, turns.size());
  std::ranges::stable_sort(ring, {}, [&](int node) { return turns[sites[node].*level]; });
}

/// Where one coordinator keeps the pieces of another, swaps keepers with a node for which that
/// gives up nothing else.
void part_coordinators(std::vector<int>& keeper_of, const std::vector<Site>& sites) {
  const int nodes = static_cast<int>(sites.size());
  const auto both_coordinate = [&](int node, int keeper) {
    return sites[node].coordinates != 0 && sites[keeper].coordinates != 0;
  };
  const auto distance = [&](int node, int keeper) {
    const auto [low, high] = std::minmax(sites[node].launcher, sites[keeper].launcher);
    return std::min<std::uint64_t>(high - low, keeper_distance(nodes));
  };
  const auto may_keep = [&](int node, int keeper) {
    const auto is_apart = [&](int other, Level level) {
      return sites[node].*level != sites[other].*level;
    };
    for (const Level level : {&Site::domain, &Site::leaf, &Site::boot, &Site::host}) {
      if (is_apart(keeper_of[node], level) && !is_apart(keeper, level)) return false;
    }
    // Distance only stands in for a domain or switch that is not known.
    return keeper != node && !both_coordinate(node, keeper) &&
           (is_apart(keeper, &Site::domain) || is_apart(keeper, &Site::leaf) ||
            distance(node, keeper) >= distance(node, keeper_of[node]));
  };
  for (int node = 0; node < nodes; ++node) {
    for (int other = 0; other < nodes && both_coordinate(node, keeper_of[node]); ++other) {
      if (may_keep(node, keeper_of[other]) && may_keep(other, keeper_of[node]))
        std::swap(keeper_of[node], keeper_of[other]);
    }
  }
}

/// By node, the one that keeps its pieces.
std::vector<int> pair_nodes(std::vector<Site> sites) {
  const std::size_t nodes = sites.size();
  if (std::ranges::any_of(sites, &Site::domain)) {
    for (Site& site : sites) site.domain = site.domain != 0 ? site.domain : site.boot;
  }
  // A ring in which those that may fail together lie side by side, and a stride that clears them.
  const Level level = find_level(sites);
  std::vector<int> ring(nodes);
  std::iota(ring.begin(), ring.end(), 0);
  std::ranges::stable_sort(ring, {}, [&](int node) { return sites[node].launcher; });
  gather(ring, sites, &Site::leaf);
  gather(ring, sites, level);
  std::map<std::uint64_t, std::size_t> sizes;
  for (const Site& site : sites) ++sizes[site.*level];
  const auto size_of = [&](int node) { return sizes[sites[node].*level]; };
  const auto largest = std::ranges::max_element(ring, {}, size_of);
  // Two switches of one size need the full half. Otherwise a job of four keeps to a ring, in which
  // every second node may be lost.
  const bool has_switches =
      std::ranges::count(sites, sites[0].leaf, &Site::leaf) < std::ssize(sites);
  const std::size_t far = has_switches ? nodes / 2 : keeper_distance(static_cast<int>(nodes));
  const std::size_t stride = std::max(far, size_of(*largest) % nodes);
  std::ranges::rotate(ring, largest);

  std::vector<int> keeper_of(nodes);
  std::size_t next = stride;
  for (std::size_t at = 0; at < nodes; ++at, ++next) {
    // The nodes of a machine that has most of them go round the others more than once.
    if (at < stride && next == nodes) next = stride;
    keeper_of[ring[at]] = ring[at < stride ? next : (at + stride) % nodes];
  }
  part_coordinators(keeper_of, sites);
  return keeper_of;
}

/// `keeper_of` is by node, and may have -1 for none.
std::vector<int> pair_ranks(const std::vector<int>& node_of, const std::vector<int>& keeper_of) {
  const std::size_t nodes = keeper_of.size();
  std::vector<int> keepers(node_of.size(), -1);
  std::vector<std::vector<int>> ranks_on(nodes);
  for (std::size_t rank = 0; rank < node_of.size(); ++rank) ranks_on[node_of[rank]].push_back(rank);
  std::vector<std::size_t> taken(nodes);
  for (std::size_t rank = 0; rank < node_of.size(); ++rank) {
    const int other = keeper_of[node_of[rank]];
    if (other >= 0) keepers[rank] = ranks_on[other][taken[other]++ % ranks_on[other].size()];
  }
  return keepers;
}

}  // namespace

std::vector<int> choose_keepers(const std::vector<int>& node_of, const std::vector<Site>& sites) {
  return pair_ranks(node_of, sites.size() > 1 ? pair_nodes(sites) : std::vector{-1});
}

std::vector<int> choose_third_keepers(const std::vector<int>& node_of,
                                      const std::vector<Site>& sites) {
  const int nodes = static_cast<int>(sites.size());
  std::vector<int> third_of(nodes, -1);
  if (nodes <= 1) return pair_ranks(node_of, third_of);
  const std::vector<int> keeper_of = pair_nodes(sites);
  std::set<int> unburdened;
  for (int node = 0; node < nodes; ++node) {
    if (sites[node].coordinates == 0) unburdened.insert(node);
  }
  for (const int keeper : keeper_of) unburdened.erase(keeper);
  for (int node = 0; node < nodes && !unburdened.empty(); ++node) {
    if (sites[node].coordinates != 0 && sites[keeper_of[node]].coordinates != 0)
      third_of[node] = unburdened.extract(unburdened.begin()).value();
  }
  return pair_ranks(node_of, third_of);
}

}  // namespace landfall
