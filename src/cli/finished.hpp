#pragma once

#include <optional>
#include <string>

namespace landfall {

/// Tells a script what the exit status 0 of its program cannot. Returns 1 if `dir` holds a
/// run that has not finished. Without `dir` it asks the rank's launcher about the
/// last program. With `has_succeeded`, the caller knows that all ranks have exited with 0.
int run_finished(const std::optional<std::string>& dir, bool has_succeeded);

}  // namespace landfall
