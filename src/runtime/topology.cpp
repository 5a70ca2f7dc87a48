#include "runtime/topology.hpp"

#include <fmt/format.h>

#include "landfall/error.hpp"
#include "runtime/census.hpp"
#include "runtime/heap_size.hpp"

namespace landfall {
namespace {

/// The lanes of a job with one node carry only its one-sided calls.
constexpr int kMostLanesOfOnlyNode = 8;

void check_limit(std::size_t count, int limit, const char* what) {
  if (count <= static_cast<std::size_t>(limit)) return;
  throw Error(Code::startup,
              fmt::format("the job has {} {}, and the limit is {}", count, what, limit));
}

/// One for each core, since ranks that wait leave theirs idle. See journal/all-cores.md. Two have
/// twice the socket buffer of one, and keep a crowded machine's cores more evenly busy.
int lanes_for(const Machine& machine) {
  const int cores = machine.cores() / static_cast<int>(machine.nodes.size());
  return std::max(cores, std::min(machine.cores(), 2));
}

/// Whether a launcher has bound the ranks to cores of their own.
bool are_bound_apart(const Machine& machine) {
  const int cores = machine.cpus.count();
  return (machine.fewest_cpus < cores || cores == 1) && machine.ranks <= cores;
}

}  // namespace

int job_port(const Settings& settings, int index) {
  if (settings.port == 0) return 0;
  if (settings.port + index <= UINT16_MAX) return settings.port + index;
  throw Error(Code::startup, "the job's ports would pass 65535: lower LANDFALL_PORT");
}

Topology discover_topology(Bootstrap& bootstrap, const Settings& settings,
                           const HeapRequest& heap) {
  check_limit(bootstrap.size(), kMaxRanks, "ranks");
  Topology topology;
  Census census = take_census(bootstrap, settings, heap);
  auto& [identities, machines] = census;
  std::map<std::uint64_t, int> node_numbers;
  std::vector<int> node_sizes;
  for (int rank = 0; rank < bootstrap.size(); ++rank) {
    const Identity& identity = identities[rank];
    const auto [entry, is_new] = node_numbers.try_emplace(identity.node, node_sizes.size());
    const int node = entry->second;
    if (is_new) {
      topology.leaders.push_back(rank);
      machines[identity.machine].nodes.push_back(node);
      node_sizes.push_back(0);
    }
    topology.places.push_back(
        {static_cast<std::uint16_t>(node), static_cast<std::uint16_t>(node_sizes[node]++)});
    topology.spans_hosts |= identity.host != identities[0].host;
  }
  check_limit(node_sizes.size(), kMaxNodes, "nodes");
  check_limit(std::ranges::max(node_sizes), kMaxRanksPerNode, "ranks on one node");

  // What nobody has set is the most that suits every machine.
  int lanes = std::min(node_sizes.size() == 1 ? kMostLanesOfOnlyNode : kMaxLanes,
                       std::ranges::max(node_sizes));
  for (const auto& [name, machine] : machines) {
    lanes = std::min(lanes, lanes_for(machine));
    topology.crowding = std::max(topology.crowding, (machine.ranks - 1) / machine.cores() + 1);
  }
  for (const Identity& identity : identities) {
    topology.sparse_bytes = std::max(topology.sparse_bytes, identity.sparse_bytes);
    topology.lanes = std::max(topology.lanes, static_cast<int>(identity.lanes));
  }
  if (topology.lanes == 0) topology.lanes = lanes;
  const HeapSize size = choose_heap_size(census, topology.places, node_sizes);
  topology.heap_bytes = topology.sparse_bytes + size.bytes;
  topology.reserved_bytes = size.reserved_at_start;

  const int node = topology.places[bootstrap.rank()].node;
  const Machine& machine = machines[identities[bootstrap.rank()].machine];
  topology.host = identities[bootstrap.rank()].host;
  for (const Identity& identity : identities) {
    if (identity.host == topology.host)
      topology.taken_ports =
          std::max<int>(topology.taken_ports, static_cast<std::uint16_t>(identity.taken_ports));
  }
  topology.local_ranks = node_sizes[node];
  topology.machine_ranks = machine.ranks;
  topology.machine_rank = static_cast<int>(
      std::ranges::count(std::span(identities).first(bootstrap.rank()),
                         identities[bootstrap.rank()].machine, &Identity::machine));
  topology.machine_nodes = static_cast<int>(machine.nodes.size());
  topology.machine_index =
      static_cast<int>(std::ranges::find(machine.nodes, node) - machine.nodes.begin());
  topology.cpus = settings.engine_cpus.empty() ? machine.cpus : CpuSet(settings.engine_cpus);
  topology.ranks_are_bound = settings.engine_cpus.empty() && are_bound_apart(machine);
  topology.cpu_quota = machine.quota();
  return topology;
}

}  // namespace landfall
