#pragma once

#include <string>
#include <vector>

namespace landfall {

/// The LANDFALL_ variables of the environment that mean nothing to Landfall, except those that name
/// its installation. Throws Error(Code::startup) if one is nearly the name of a setting.
std::vector<std::string> check_variable_names();

}  // namespace landfall
