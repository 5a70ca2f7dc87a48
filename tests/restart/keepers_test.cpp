#include "checkpoint/keepers.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <map>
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

  const std::vector<int> keepers = choose_keepers(node_of, machine_of);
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

TEST(Keepers, AreNoneInAJobOfOneNode) {
  EXPECT_EQ(choose_keepers({0, 0}, {7}), std::vector(2, -1));
}

}  // namespace
}  // namespace landfall
