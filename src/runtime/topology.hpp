#pragma once

#include <vector>

#include "base/cpu_set.hpp"
#include "landfall/bootstrap.hpp"
#include "settings/settings.hpp"
#include "shm/job_map.hpp"

namespace landfall {

/// Which ranks share an engine and a machine, and what follows from that for sizes.
struct Topology {
  std::vector<Place> places;
  std::vector<int> leaders;  ///< Each node's lowest rank.
  int lanes = 0;
  int crowding = 1;  ///< See JobMap.
  std::uint64_t heap_bytes = 0;
  std::uint64_t sparse_bytes = 0;    ///< The first of the heap's, which are not reserved.
  std::uint64_t reserved_bytes = 0;  ///< The next ones, which are reserved at start-up.
  bool spans_hosts = false;          ///< Whether some nodes cannot reach each other by loopback.

  // About this rank's own node and machine.
  std::uint64_t host = 0;  ///< See Identity.
  int local_ranks = 0;
  int machine_ranks = 0;
  int machine_rank = 0;  ///< This rank among them.
  int machine_nodes = 0;
  int machine_index = 0;         ///< This node among them.
  CpuSet cpus;                   ///< LANDFALL_ENGINE_CPUS, or where the machine's ranks may run.
  bool ranks_are_bound = false;  ///< Each to cores of its own.
  int cpu_quota = 0;             ///< How many CPUs' worth of time those ranks may use.
  int taken_ports = 0;           ///< From LANDFALL_PORT on, by their other jobs.

  // Among the job's ports on this machine, where the ranks' follow those of all engines.
  int first_engine_port() const { return machine_index * (lanes + 1); }
  int rank_port() const { return machine_nodes * (lanes + 1) + machine_rank; }
  int ports() const { return machine_nodes * (lanes + 1) + machine_ranks; }
};

/// The job's port number `index` of this machine, or 0 if any free one will do.
int job_port(const Settings& settings, int index);

/// Collective. Throws if the job is beyond the library's limits, or its heaps do not fit.
Topology discover_topology(Bootstrap& bootstrap, const Settings& settings, const HeapRequest& heap);

}  // namespace landfall
