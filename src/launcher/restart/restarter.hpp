#pragma once

#include <optional>

#include "launcher/keeper.hpp"
#include "launcher/rendezvous/endpoint.hpp"
#include "launcher/rendezvous/event_loop.hpp"
#include "launcher/spawn.hpp"

namespace landfall {

/// The keeper's loop for a job with --max-restarts: runs one attempt after another, as the
/// launchers agree on them. Prints the summary of a failure, and returns the exit status.
int run_with_restarts(const Launch& launch, const Settings& settings, const Spawner& spawner,
                      const std::optional<Meeting>& meeting, EventLoop& loop,
                      KeeperSignals& signals);

}  // namespace landfall
