#pragma once

#include "shm/segment.hpp"
#include "transport/fabric/card.hpp"

namespace landfall {

/// A provider may offer writes and take none, and a running job would send all its data by detours.
/// So a new card, whose memory is still all zeros, writes to itself once. Throws
/// Error(Code::startup) unless that lands.
void try_one_write(FabricCard& card, const EngineConfig& config);

}  // namespace landfall
