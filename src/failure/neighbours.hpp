#pragma once

#include <algorithm>
#include <vector>

namespace landfall {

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
