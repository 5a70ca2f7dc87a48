#pragma once

#include <optional>
#include <string>

namespace landfall {

/// Returns 1 if `dir` holds a job that has not finished. Without `dir` it asks the rank's launcher
/// about the last program, and syncs its results before it returns 0.
int run_finished(const std::optional<std::string>& dir);

/// For a script whose ranks have all exited with 0. Syncs, and marks the jobs in `dir` as finished,
/// unless one has stopped before its end.
int run_finish(const std::string& dir);

}  // namespace landfall
