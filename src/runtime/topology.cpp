#include "runtime/topology.hpp"

#include <fmt/format.h>
#include <sodium.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <map>

#include "base/bytes.hpp"
#include "base/fd.hpp"
#include "base/format.hpp"
#include "base/hash.hpp"
#include "base/mapping.hpp"
#include "settings/control_groups.hpp"
#include "settings/memory.hpp"

namespace landfall {
namespace {

constexpr int kMostDefaultLanes = 8;

/// What each rank tells all others. Its memory limits follow, then its usable cores, without
/// trailing zeroes.
struct Identity {
  std::uint64_t machine;
  std::uint64_t host;  ///< The machine and its network namespace.
  std::uint64_t node;
  std::uint64_t limits;
  std::uint64_t heap_bytes;
  std::uint64_t sparse_bytes;
  std::uint64_t lanes;
  std::uint64_t most_address_bytes;
  std::uint64_t most_file_bytes;
  CpuQuota quota;
};

/// The ranks whose heaps count against one limit.
struct MemoryPool {
  MemoryLimit limit{};
  int first_rank = 0;
  int ranks = 0;
};

struct Machine {
  std::map<std::uint64_t, MemoryPool> pools;  ///< By control group.
  int ranks = 0;
  std::vector<int> nodes;
  CpuSet cpus;  ///< Of all its ranks together.
  int fewest_cpus = kMostCpus;
  std::map<std::uint64_t, double> quotas;  ///< By control group.

  /// In whole CPUs.
  int quota() const {
    double sum = 0;
    for (const auto& [group, share] : quotas) sum += group == 0 ? kMostCpus : share;
    return static_cast<int>(std::clamp<double>(sum, 1, kMostCpus));
  }
  int cores() const { return std::clamp(cpus.count(), 1, quota()); }
};

std::uint64_t fingerprint(const std::string& text) {
  std::array<std::uint64_t, 2> hash{};
  crypto_generichash(reinterpret_cast<unsigned char*>(hash.data()), sizeof hash,
                     reinterpret_cast<const unsigned char*>(text.data()), text.size(), nullptr, 0);
  return hash[0];
}

CpuSet usable_cpus(const Settings& settings) {
  return settings.engine_cpus.empty() ? CpuSet::of_this_thread() : CpuSet(settings.engine_cpus);
}

std::string introduce(const Settings& settings, const HeapRequest& heap) {
  // Clones of a running virtual machine share their boot id.
  std::string boot;
  std::array<char, 256> name{};
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  gethostname(name.data(), name.size() - 1);
  struct stat network {};
  checked(stat("/proc/self/ns/net", &network), "identify the network namespace");

  const std::uint64_t machine = fingerprint(boot + name.data());
  const std::uint64_t host = hash_of(machine, network.st_ino);
  const std::vector<MemoryLimit> limits = memory_limits();
  const Identity identity{machine,
                          host,
                          hash_of(host, settings.node),
                          limits.size(),
                          settings.heap_bytes != 0 ? settings.heap_bytes : heap.default_bytes,
                          heap.sparse_bytes,
                          static_cast<std::uint64_t>(settings.lanes),
                          soft_limit(RLIMIT_AS),
                          soft_limit(RLIMIT_FSIZE),
                          cpu_quota()};
  const CpuSet cpus = usable_cpus(settings);
  std::string bytes(reinterpret_cast<const char*>(&cpus), sizeof cpus);
  bytes.erase(bytes.find_last_not_of('\0') + 1);
  return std::string(reinterpret_cast<const char*>(&identity), sizeof identity) +
         std::string(reinterpret_cast<const char*>(limits.data()), std::span(limits).size_bytes()) +
         bytes;
}

Identity read_identity(const std::string& answer, int rank,
                       std::map<std::uint64_t, Machine>& machines) {
  Bytes bytes = std::as_bytes(std::span(answer));
  const std::optional<Identity> identity = take<Identity>(bytes);
  CpuSet cpus;
  if (!identity || identity->limits > bytes.size() / sizeof(MemoryLimit) ||
      bytes.size() - identity->limits * sizeof(MemoryLimit) > sizeof cpus) {
    throw Error(Code::startup, "the ranks run different versions of Landfall");
  }
  Machine& machine = machines[identity->machine];
  for (std::uint64_t i = 0; i < identity->limits; ++i) {
    const MemoryLimit limit = take<MemoryLimit>(bytes).value();
    MemoryPool& pool =
        machine.pools.try_emplace(limit.group, MemoryPool{limit, rank}).first->second;
    pool.limit.available = std::min(pool.limit.available, limit.available);
    ++pool.ranks;
  }
  std::ranges::copy(bytes, reinterpret_cast<std::byte*>(&cpus));
  machine.cpus |= cpus;
  machine.fewest_cpus = std::min(machine.fewest_cpus, cpus.count());
  machine.quotas[identity->quota.group] = identity->quota.cpus;
  ++machine.ranks;
  return *identity;
}

void check_limit(std::size_t count, int limit, const char* what) {
  if (count <= static_cast<std::size_t>(limit)) return;
  throw Error(Code::startup,
              fmt::format("the job has {} {}, and the limit is {}", count, what, limit));
}

/// The program needs most of the memory for other things.
std::uint64_t default_heap_in(const MemoryPool& pool) {
  return std::min(pool.limit.total / 4, pool.limit.available / 2) / pool.ranks;
}

/// An engine maps the heaps of all its ranks, and each heap shares a file with a private area.
std::uint64_t default_heap_of(const Identity& identity, int local_ranks) {
  return std::min(identity.most_address_bytes / 2 / std::max(local_ranks, 2),
                  identity.most_file_bytes / 2);
}

void check_heaps_fit(const MemoryPool& pool, const Topology& topology) {
  if (topology.heap_bytes <= pool.limit.available / pool.ranks) return;
  const int node = topology.places[pool.first_rank].node;
  throw Error(
      Code::startup,
      fmt::format(
          "rank {} on node {}: {} of {} {} not fit in {} {} MiB of free memory: lower --heap",
          pool.first_rank, node, pool.ranks == 1 ? "a heap" : fmt::format("{} heaps", pool.ranks),
          format_size(topology.heap_bytes), pool.ranks == 1 ? "does" : "do",
          pool.limit.group == 0 ? "this machine's" : "its control group's",
          pool.limit.available >> 20),
      0, pool.first_rank, node);
}

/// Between machines the kernel needs cores for the network too, and each lane adds acknowledgments.
/// Two have twice the socket buffer of one, and keep a crowded machine's cores more evenly busy.
int lanes_for(const Machine& machine, bool spans_machines) {
  const int cores = machine.cores() / static_cast<int>(machine.nodes.size());
  return std::max(spans_machines ? cores / 4 : cores, std::min(machine.cores(), 2));
}

/// Ranks that a launcher has bound to cores of their own leave the engine any core. Ranks that
/// share cores were confined to them, and so is the engine.
bool are_bound_apart(const Machine& machine) {
  const int cores = machine.cpus.count();
  return (machine.fewest_cpus < cores || cores == 1) && machine.ranks <= cores;
}

}  // namespace

Topology discover_topology(Bootstrap& bootstrap, const Settings& settings,
                           const HeapRequest& heap) {
  check_limit(bootstrap.size(), kMaxRanks, "ranks");
  Topology topology;
  std::vector<Identity> identities;
  std::map<std::uint64_t, Machine> machines;
  std::map<std::uint64_t, int> node_numbers;
  std::vector<int> node_sizes;
  const auto answers = bootstrap.allgather(introduce(settings, heap));
  if (std::ssize(answers) != bootstrap.size()) {
    throw Error(Code::startup, fmt::format("the bootstrap's allgather gave {} answers for {} ranks",
                                           answers.size(), bootstrap.size()));
  }
  for (const std::string& answer : answers) {
    const int rank = static_cast<int>(identities.size());
    const Identity& identity = identities.emplace_back(read_identity(answer, rank, machines));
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
  std::uint64_t heap_bytes = kDefaultHeapBytes;
  int lanes = std::min(kMostDefaultLanes, std::ranges::max(node_sizes));
  for (const auto& [name, machine] : machines) {
    lanes = std::min(lanes, lanes_for(machine, machines.size() > 1));
    topology.crowding = std::max(topology.crowding, (machine.ranks - 1) / machine.cores() + 1);
    for (const auto& [group, pool] : machine.pools)
      heap_bytes = std::min(heap_bytes, default_heap_in(pool));
  }
  for (const Identity& identity : identities) {
    heap_bytes =
        std::min(heap_bytes, default_heap_of(identity, node_sizes[node_numbers[identity.node]]));
    topology.heap_bytes = std::max(topology.heap_bytes, identity.heap_bytes);
    topology.sparse_bytes = std::max(topology.sparse_bytes, identity.sparse_bytes);
    topology.lanes = std::max(topology.lanes, static_cast<int>(identity.lanes));
  }
  if (topology.heap_bytes == 0)
    topology.heap_bytes = std::max<std::uint64_t>(heap_bytes >> 20, 1) << 20;
  if (topology.lanes == 0) topology.lanes = lanes;
  for (const auto& [name, machine] : machines) {
    for (const auto& [group, pool] : machine.pools) check_heaps_fit(pool, topology);
  }
  topology.heap_bytes += topology.sparse_bytes;

  const int node = topology.places[bootstrap.rank()].node;
  const Machine& machine = machines[identities[bootstrap.rank()].machine];
  topology.local_ranks = node_sizes[node];
  topology.machine_ranks = machine.ranks;
  topology.machine_rank = static_cast<int>(
      std::ranges::count(std::span(identities).first(bootstrap.rank()),
                         identities[bootstrap.rank()].machine, &Identity::machine));
  topology.machine_nodes = static_cast<int>(machine.nodes.size());
  topology.machine_index =
      static_cast<int>(std::ranges::find(machine.nodes, node) - machine.nodes.begin());
  topology.cpus = settings.engine_cpus.empty() ? machine.cpus : usable_cpus(settings);
  topology.engine_takes_any_cpu = settings.engine_cpus.empty() && are_bound_apart(machine);
  topology.cpu_quota = machine.quota();
  return topology;
}

}  // namespace landfall
