#include "agreement/knomial.hpp"

#include <set>

#include "property.hpp"
#include "shm/job_map.hpp"

namespace landfall::test {
namespace {

RC_GTEST_PROP(Knomial, SpansAllPositionsInLogarithmicDepth, ()) {
  const int size = between<int>(1, kMaxNodes);
  const int radix = between<int>(2, 64);
  int digits = 0;
  for (int reach = 1; reach < size; reach *= radix) ++digits;

  std::vector<int> depth(size, -1);
  depth[0] = 0;
  RC_ASSERT(knomial_parent(0, radix) == -1);
  for (int position = 0; position < size; ++position) {
    RC_ASSERT(depth[position] >= 0 && depth[position] <= digits);
    const std::vector<int> children = knomial_children(position, size, radix);
    RC_ASSERT(std::ssize(children) <= (radix - 1) * digits);
    for (const int child : children) {
      RC_ASSERT(knomial_parent(child, radix) == position);
      RC_ASSERT(std::exchange(depth.at(child), depth[position] + 1) == -1);
    }
  }
}

RC_GTEST_PROP(Neighbours, AreMutualFewAndSurviveTheLossOfTwoNodes, ()) {
  const int nodes = between<int>(1, 200);
  std::set<int> reached = {0, between<int>(0, nodes - 1), between<int>(0, nodes - 1)};
  for (std::vector<int> next = {0}; !next.empty();) {
    const int node = next.back();
    next.pop_back();
    const std::vector<int> neighbours = neighbours_of(node, nodes);
    RC_ASSERT(neighbours.size() <= 2U * std::bit_width(static_cast<unsigned>(nodes)));
    for (const int neighbour : neighbours) {
      RC_ASSERT(neighbour != node);
      RC_ASSERT(std::ranges::count(neighbours_of(neighbour, nodes), node) == 1);
      if (reached.insert(neighbour).second) next.push_back(neighbour);
    }
  }
  RC_ASSERT(std::ssize(reached) == nodes);
}

}  // namespace
}  // namespace landfall::test
