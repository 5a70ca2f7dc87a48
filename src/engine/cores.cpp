#include "engine/cores.hpp"

#include <hwloc.h>

#include <memory>

#include "base/fd.hpp"

namespace landfall {

CpuOrder find_cores(const CpuSet& wanted) {
  hwloc_topology_t topology = nullptr;
  checked(hwloc_topology_init(&topology), "start hwloc");
  const std::unique_ptr<hwloc_topology, void (*)(hwloc_topology_t)> owner(topology,
                                                                          hwloc_topology_destroy);
  // Without the last, hwloc would visit every CPU, and wait for its turn on each.
  hwloc_topology_set_flags(
      topology, HWLOC_TOPOLOGY_FLAG_NO_DISTANCES | HWLOC_TOPOLOGY_FLAG_NO_MEMATTRS |
                    HWLOC_TOPOLOGY_FLAG_NO_CPUKINDS | HWLOC_TOPOLOGY_FLAG_DONT_CHANGE_BINDING);
  // Reading every cache of every CPU would take most of the time.
  hwloc_topology_set_cache_types_filter(topology, HWLOC_TYPE_FILTER_KEEP_NONE);
  // A batch system's HWLOC_XMLFILE may be for a newer hwloc, and the order only gains speed.
  if (hwloc_topology_load(topology) < 0) return in_numerical_order(wanted);

  CpuOrder order{};
  hwloc_obj_t last_core = nullptr;
  for (hwloc_obj_t cpu = nullptr;
       (cpu = hwloc_get_next_obj_by_type(topology, HWLOC_OBJ_PU, cpu)) != nullptr;) {
    const auto number = static_cast<int>(cpu->os_index);
    if (!wanted.contains(number)) continue;
    order.cpus[order.count++] = static_cast<std::uint16_t>(number);
    hwloc_obj_t core = hwloc_get_ancestor_obj_by_type(topology, HWLOC_OBJ_CORE, cpu);
    if (core == nullptr || core != std::exchange(last_core, core)) ++order.cores;
  }
  return order;
}

CpuOrder nearest(const CpuOrder& all, const CpuSet& near, int lanes) {
  CpuOrder order{};
  for (const std::uint16_t cpu : std::span(all.cpus).first(all.count)) {
    if (near.contains(cpu)) order.cpus[order.count++] = cpu;
  }
  order.cores = all.cores * order.count / std::max(all.count, 1);
  return order.cores >= lanes ? order : all;
}

CpuOrder in_numerical_order(const CpuSet& cpus) {
  CpuOrder order{cpus.count(), cpus.count(), {}};
  std::ranges::copy(cpus.list(), order.cpus.begin());
  return order;
}

}  // namespace landfall
