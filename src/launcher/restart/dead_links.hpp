#pragma once

#include <functional>
#include <string>
#include <vector>

#include "launcher/restart/status.hpp"

// What the statuses of idle launchers say about the links between them, on both networks.

namespace landfall {

using Launchers = std::vector<const Status*>;

/// "launchers 2 and 5"
std::string name_launchers(const Launchers& statuses);

/// Whether `one` should hear `other`, and does not.
inline bool misses(const Status& one, const Status& other) {
  return (one.role == Role::coordinator || other.role == Role::coordinator) &&
         !one.hears(other.incarnation);
}

/// Whether these launchers have all that an attempt needs. More launchers never have less.
using Sufficiency = std::function<bool(const Launchers&)>;

/// Drops launchers until no link between the rest is known to be dead, if possible so that the rest
/// suffice. Among equals it drops one that has a twin, and then the last.
void drop_the_unconnected(Launchers& candidates, const Sufficiency& suffices = {});

/// Names the launcher that reaches the fewest others on the data network, or is empty.
std::string describe_data_network(const Launchers& idle);

/// Says why these launchers are missing from a plan. `known` are others than the idle.
std::string describe_absence(const std::vector<int>& missing, const Launchers& idle,
                             std::vector<Member> known);

/// The followers that all other members should probe before `plan` runs: those that are new to
/// them, or all if the last attempt met a silence that nothing explains.
Launchers list_unproven(const AttemptPlan& plan, const Launchers& idle);

}  // namespace landfall
