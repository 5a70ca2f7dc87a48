#pragma once

#include "runtime/networks.hpp"
#include "runtime/topology.hpp"

namespace landfall {

struct RailChoice {
  std::vector<Network> rails;
  std::uint64_t job_id = 0;  ///< Random, but no secret, unlike the job's key.
};

/// Collective. Agrees on the cards that carry the job, and has rank 0 print them. Costs one gather,
/// and a second one only if there is something to probe.
RailChoice choose_rails(Bootstrap& bootstrap, const Settings& settings, const Topology& topology);

}  // namespace landfall
