#pragma once

#include "base/home_core.hpp"

namespace landfall {

/// Those of `wanted` that the machine has and the job's cpuset allows.
///
/// Only engines ask, since it costs each process over 10 ms, and loads hwloc's plug-ins into it.
CpuOrder find_cores(const CpuSet& wanted);

/// Those of `all` that are `near` the network card, if they have a core for each of `lanes`.
/// Otherwise all of them, since a lane gains more from a core of its own.
CpuOrder nearest(const CpuOrder& all, const CpuSet& near, int lanes);

/// As if each were a core.
CpuOrder in_numerical_order(const CpuSet& cpus);

}  // namespace landfall
