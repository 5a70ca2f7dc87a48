#pragma once

#include <functional>
#include <optional>
#include <string>

namespace landfall {

/// A full buffer ends within a line, to which the next attempt's first would be glued.
void keep_lines_whole();

/// Hands the kernel what the program has buffered in C streams, Fortran units and C++'s standard
/// streams. A restart does not repeat the steps that wrote it. Says what failed, if output is lost.
/// Under --hosts it then waits until `landfall run` has written it, and calls `check` meanwhile.
std::optional<std::string> flush_output(const std::function<void()>& check);

}  // namespace landfall
