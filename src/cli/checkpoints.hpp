#pragma once

#include <string>

namespace landfall {

/// Lists the checkpoints in `dir`, and reads every byte of them. Returns the exit status: 1 if any
/// is damaged.
int run_checkpoints(const std::string& dir, bool as_json);

/// Lets a job of that name go on from the checkpoints in `dir`, though they have no name yet, or
/// their run has finished.
int resume_as(const std::string& dir, const std::string& name);

}  // namespace landfall
