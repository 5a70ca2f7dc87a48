#pragma once

#include <algorithm>
#include <vector>

namespace landfall {

/// The nodes at distances of a power of two, both ways round. Heartbeats and alarms take this
/// graph, which stays connected when a few nodes or links are lost.
inline std::vector<int> contacts_of(int node, int nodes) {
  std::vector<int> contacts;
  for (int distance = 1; distance < nodes; distance *= 2) {
    contacts.push_back((node + distance) % nodes);
    contacts.push_back((node + nodes - distance) % nodes);
  }
  std::sort(contacts.begin(), contacts.end());
  contacts.erase(std::unique(contacts.begin(), contacts.end()), contacts.end());
  return contacts;
}

}  // namespace landfall
