#pragma once

#include <string>

namespace landfall {

/// The variables that this process was started with, as far as they can tell one member of an
/// ensemble from another. Packed: each name, and then a hash of its value.
std::string describe_start_variables();

}  // namespace landfall
