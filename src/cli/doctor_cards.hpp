#pragma once

#include <vector>

#include "cli/checkup.hpp"
#include "settings/settings.hpp"

namespace landfall {

/// Checks the interfaces that a job on this machine, or one between machines, would take.
std::vector<Checkup> check_cards(const Settings& settings);

}  // namespace landfall
