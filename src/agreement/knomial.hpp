#pragma once

#include <algorithm>
#include <vector>

namespace landfall {

/// In a k-nomial tree a position's parent is that position with its lowest non-zero base-k digit
/// cleared. Position 0 is the root, and has -1.
inline int knomial_parent(int position, int radix) {
  if (position == 0) return -1;
  int unit = 1;
  while (position % (unit * radix) == 0) unit *= radix;
  return position - position % (unit * radix);
}

/// Those with the largest subtrees come first, since their news has furthest to go.
inline std::vector<int> knomial_children(int position, int size, int radix) {
  std::vector<int> children;
  for (int unit = 1; unit < size && position % (unit * radix) == 0; unit *= radix) {
    for (int digit = 1; digit < radix && position + digit * unit < size; ++digit) {
      children.push_back(position + digit * unit);
    }
  }
  std::reverse(children.begin(), children.end());
  return children;
}

/// The nodes at distances of a power of two, both ways round. Heartbeats and alarms take this
/// graph, which stays connected when a few nodes or links are lost.
inline std::vector<int> neighbours_of(int node, int nodes) {
  std::vector<int> neighbours;
  for (int distance = 1; distance < nodes; distance *= 2) {
    neighbours.push_back((node + distance) % nodes);
    neighbours.push_back((node + nodes - distance) % nodes);
  }
  std::sort(neighbours.begin(), neighbours.end());
  neighbours.erase(std::unique(neighbours.begin(), neighbours.end()), neighbours.end());
  return neighbours;
}

}  // namespace landfall
