#pragma once

#include <vector>

#include "cli/finding.hpp"
#include "settings/settings.hpp"

namespace landfall {

/// Checks the interfaces that a job on this machine, or one between machines, would take.
std::vector<Finding> check_cards(const Settings& settings);

}  // namespace landfall
