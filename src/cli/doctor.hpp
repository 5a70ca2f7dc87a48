#pragma once

namespace landfall {

/// Prints what this machine offers a job, with the fix for each shortfall. Returns the exit status,
/// which is 1 only if no job could run here.
int run_doctor();

}  // namespace landfall
