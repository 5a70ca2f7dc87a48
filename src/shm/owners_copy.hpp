#pragma once

#include "shm/node.hpp"

namespace landfall {

/// The borrower's side of a local rank's CopyRequest. It waits until that rank has copied all
/// `stretches`, or the node has halted. `status` is a lane's, or null.
std::optional<ProcessMemory::Fault> have_owner_copy(const Node& node, int local, Use use,
                                                    ProcessMemory::Stretches stretches,
                                                    ThreadStatus* status);

}  // namespace landfall
