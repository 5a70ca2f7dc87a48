#pragma once

#include <string>
#include <vector>

#include "shm/job_map.hpp"

namespace landfall {

/// "rank 3", or "ranks 0-7, 12". `ranks` is sorted.
std::string name_ranks(const std::vector<int>& ranks);
/// "node 2 (ranks 16-23)"
std::string name_node(const JobMap& job, int node);
/// "3 s"
std::string name_duration(Duration duration);

}  // namespace landfall
