#pragma once

#include <string>

#include "shm/job_map.hpp"

namespace landfall {

/// "node 2 (ranks 16-23)"
std::string name_node(const JobMap& job, int node);

}  // namespace landfall
