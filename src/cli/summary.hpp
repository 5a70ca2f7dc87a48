#pragma once

#include <string>
#include <vector>

namespace landfall {

/// Prints where the time of a job went, and which ranks and nodes kept the others waiting. Returns
/// the exit status.
int run_summary(const std::vector<std::string>& timelines);

}  // namespace landfall
