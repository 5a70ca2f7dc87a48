#pragma once

namespace landfall {

/// Serves one node, from the descriptors that EngineFd lists, until the job has ended.
/// False if it failed.
bool run_engine();

}  // namespace landfall
