#pragma once

#include "failure/node_lease.hpp"

namespace landfall {

/// Why the node must raise the alarm, if it must.
///
/// P4 needs only the rule that the lease has run out. The others come sooner, and name the cause
/// better.
std::optional<Cause> diagnose(const Node& node, const NodeLease& lease);

Cause blame_dead_engine(const JobMap& job, int node);

}  // namespace landfall
