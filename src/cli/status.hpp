#pragma once

namespace landfall {

/// Shows each of this user's jobs that has a node on this machine. Returns 1 if none answers.
int run_status(bool as_json);

}  // namespace landfall
