#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <vector>

#include "base/cpu_set.hpp"
#include "landfall/bootstrap.hpp"
#include "settings/control_groups.hpp"
#include "settings/memory.hpp"
#include "settings/settings.hpp"

namespace landfall {

/// What each rank tells all others, after its version. Its memory limits follow, then its usable
/// cores, without trailing zeroes.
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
  std::uint64_t taken_ports;  ///< By its other jobs, from LANDFALL_PORT on.
  CpuQuota quota;
  std::array<char, kLongestJobName> job;  ///< LANDFALL_JOB, padded with zeroes.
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

struct Census {
  std::vector<Identity> identities;           ///< By rank.
  std::map<std::uint64_t, Machine> machines;  ///< Their `nodes` are left empty.
};

/// Collective. Tells every rank where all run, and within which limits. Refuses ranks that were
/// started for different jobs.
Census take_census(Bootstrap& bootstrap, const Settings& settings, const HeapRequest& heap);

}  // namespace landfall
