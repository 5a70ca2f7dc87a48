#pragma once

#include "status/finding.hpp"

namespace landfall {

/// Above 1 if a link's queue, losses or speed would be worth naming, were other links much better.
float trouble_of(const LinkReport& link);

/// The cards and paths that are down, or that lag, queue or lose far more than the job's others,
/// under no more load.
std::vector<Finding> find_slow_links(std::span<const NodeReport> nodes,
                                     std::span<const NodeNames> names);

}  // namespace landfall
