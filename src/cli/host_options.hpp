#pragma once

#include <optional>

#include "cli/launch_options.hpp"
#include "launcher/hosts/head.hpp"

namespace landfall {

/// Adds --hosts, --hostfile and --launch-with.
void add_host_options(CLI::App& app, LaunchOptions& options);

/// Where this command is to start launchers, from the options or a Slurm allocation, or nothing if
/// it is a launcher itself. Fills in what the user has left open of the layout.
std::optional<HostPlan> plan_hosts(LaunchOptions& options);

}  // namespace landfall
