#pragma once

#include "status/finding.hpp"

namespace landfall {

/// The machines that would take far longer than the job's others over the same work. How long their
/// ranks compute does not count, since that depends on the program.
std::vector<Finding> find_slow_machines(std::span<const NodeReport> nodes,
                                        std::span<const NodeNames> names);

/// Whether `node` would be one of them, if all others were flawless.
bool may_be_slow_machine(const NodeReport& node, double usual_loop_time);

}  // namespace landfall
