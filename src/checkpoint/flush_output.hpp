#pragma once

#include <optional>
#include <string>

namespace landfall {

/// Hands the kernel what the program has buffered in C streams, Fortran units and C++'s standard
/// streams. A restart does not repeat the steps that wrote it. Says what failed, if output is lost.
std::optional<std::string> flush_output();

}  // namespace landfall
