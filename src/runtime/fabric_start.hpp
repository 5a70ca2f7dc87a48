#pragma once

#include "runtime/engine_start.hpp"

// What ranks do at start-up for `--transport fabric`, in this order. Only engines load libfabric,
// so ranks pass on addresses that they cannot read.

namespace landfall {

/// Adapts a finished announcement. Throws if other settings contradict the transport.
void announce_transport(const Settings& settings, Announcement& announcement);
/// Throws unless all nodes have the same.
void check_transports(const std::vector<Announcement>& nodes);
FabricConfig fabric_config_of(const Settings& settings);

/// What the other nodes must know of this running engine's cards, if it has any.
std::string describe_cards(const Segment& segment);
/// Checks what each node's leader has `described`, by rank. One rank `tells_engine` of it.
void learn_cards(const std::vector<std::string>& described, const std::vector<int>& leaders,
                 const Segment& segment, bool tells_engine);

}  // namespace landfall
