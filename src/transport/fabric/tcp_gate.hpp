#pragma once

#include "shm/segment.hpp"

// libfabric's tcp provider trusts whoever connects. Half a greeting blocks its thread, and a whole
// one can replace a peer's connection. It has no hook for a check, so the engine defines the five
// socket calls by which a connection begins, and libfabric binds to those.

namespace landfall {

/// From now on, each connection to a card of this job begins with the job's key, and libfabric
/// reads nothing from a caller without it. Call it before any endpoint opens or thread starts.
void guard_tcp_ports(const Segment& segment);

/// Whether the connections that this thread begins keep to packets that every path must carry.
void connect_with_small_packets(bool are_small);

}  // namespace landfall
