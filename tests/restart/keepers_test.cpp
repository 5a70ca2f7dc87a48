#include "checkpoint/keepers.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

namespace landfall {
namespace {

RC_GTEST_PROP(Keepers, AreOnOneOtherNodeAndOnAnotherMachineIfThereIsOne, ()) {
  const int nodes = *rc::gen::inRange(2, 12);
  const auto machine_of = *rc::gen::container<std::vector<std::uint64_t>>(
      nodes, rc::gen::resize(100, rc::gen::inRange<std::uint64_t>(0, 4)));
  std::vector<int> node_of;
  long most_on_a_machine = 0;
  for (int node = 0; node < nodes; ++node) {
    node_of.insert(node_of.end(), *rc::gen::inRange(1, 5), node);
    most_on_a_machine =
        std::max(most_on_a_machine, std::ranges::count(machine_of, machine_of[node]));
  }

  const auto level = *rc::gen::inRange(0, 3);
  std::vector<Site> sites(nodes);
  for (int node = 0; node < nodes; ++node) {
    sites[node].leaf = *rc::gen::inRange(0, 3);
    sites[node].*std::array{&Site::boot, &Site::host, &Site::domain}[level] = 1 + machine_of[node];
  }
  const std::vector<int> keepers = choose_keepers(node_of, sites);
  std::map<int, std::set<int>> kept_on;
  for (std::size_t rank = 0; rank < node_of.size(); ++rank) {
    const int own = node_of[rank];
    const int other = node_of.at(keepers[rank]);
    RC_ASSERT(other != own);
    RC_ASSERT(most_on_a_machine == nodes || machine_of[other] != machine_of[own]);
    kept_on[other].insert(own);
  }
  const long others = nodes - most_on_a_machine;
  const bool is_lopsided = others != 0 && most_on_a_machine > others;
  RC_ASSERT(std::ssize(kept_on) == (is_lopsided ? 2 * others : nodes));
  const long share = is_lopsided ? (most_on_a_machine + others - 1) / others : 1;
  for (const auto& [node, wards] : kept_on) RC_ASSERT(std::ssize(wards) <= share);
}

std::vector<int> one_rank_each(int nodes) {
  std::vector<int> node_of(nodes);
  std::iota(node_of.begin(), node_of.end(), 0);
  return node_of;
}

RC_GTEST_PROP(Keepers, OutliveAnyRunOfUnderHalfTheLaunchersAlsoAfterSparesHaveSteppedIn, ()) {
  const int nodes = *rc::gen::inRange(2, 70);
  std::vector<Site> sites(nodes);
  for (int node = 0; node < nodes; ++node) sites[node].boot = sites[node].launcher = node;
  for (int spare = *rc::gen::inRange(0, nodes); spare > 0; --spare)
    sites[*rc::gen::inRange(0, nodes)].launcher = nodes + spare;
  const std::vector<int> keepers = choose_keepers(one_rank_each(nodes), sites);
  for (int node = 0; node < nodes; ++node) {
    const auto distance = static_cast<int>(sites[node].launcher - sites[keepers[node]].launcher);
    RC_ASSERT(std::abs(distance) >= (nodes - 1) / 2);
  }
}

RC_GTEST_PROP(Keepers, AreOnAnotherSwitchWhereThatTakesNoMoreMemory, ()) {
  const int nodes = *rc::gen::inRange(2, 30);
  std::vector<Site> sites(nodes);
  for (int node = 0; node < nodes; ++node) {
    sites[node].boot = node;
    sites[node].leaf = *rc::gen::resize(100, rc::gen::inRange(0, 3));
  }
  const std::vector<int> keepers = choose_keepers(one_rank_each(nodes), sites);
  RC_ASSERT(std::ranges::is_permutation(keepers, one_rank_each(nodes)));
  for (int node = 0; node < nodes; ++node) {
    RC_ASSERT(sites[node].leaf != sites[keepers[node]].leaf ||
              std::ranges::count(sites, sites[node].leaf, &Site::leaf) > nodes / 2);
  }
}

TEST(Keepers, AreNoneInAJobOfOneNode) {
  EXPECT_EQ(choose_keepers({0, 0}, {Site{}}), std::vector(2, -1));
}

}  // namespace
}  // namespace landfall
