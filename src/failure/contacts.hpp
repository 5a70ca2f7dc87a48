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

/// By node: over how many contacts in a row news comes from there to `node`.
inline std::vector<int> hops_to(int node, int nodes) {
  std::vector<int> hops(nodes, nodes);
  hops[node] = 0;
  std::vector<int> reached = {node};
  for (std::size_t next = 0; next < reached.size(); ++next) {
    const int from = reached[next];
    for (const int contact : contacts_of(from, nodes)) {
      if (hops[contact] != nodes) continue;
      hops[contact] = hops[from] + 1;
      reached.push_back(contact);
    }
  }
  return hops;
}

}  // namespace landfall
