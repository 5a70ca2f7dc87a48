#pragma once

#include "status/finding.hpp"

namespace landfall {

/// The steps that one rank, or one node, entered last.
struct Lateness {
  int rank = -1;  ///< -1 for a whole node.
  int node = 0;
  double steps = 0;  ///< That it shared with others.
  double came_last = 0;
  double by_chance = 0;     ///< In how many it would come last among equals.
  double kept_waiting = 0;  ///< For how long all others were blocked by it.
};

/// A rank's time outside the library's waits, as far as that is known.
struct Work {
  int rank = 0;
  int node = 0;
  double steps = 0;
  double at_least = 0;
  double at_most = 0;
};

/// What a timeline or a running job shows. Times are in seconds.
struct Evidence {
  double span = 0;
  std::span<const NodeReport> nodes;
  std::span<const NodeNames> names;
  std::vector<Lateness> late_ranks = {};
  std::vector<Lateness> late_nodes = {};
  std::vector<Work> work = {};
};

/// Whether the program uses another library such as MPI. That spins while it waits, so the ranks
/// that are kept waiting seem to compute longest.
bool may_wait_elsewhere(std::span<const NodeReport> nodes);

/// What slows the job, without what only follows from that.
std::vector<Finding> find_causes(const Evidence& evidence);

}  // namespace landfall
