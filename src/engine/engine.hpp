#pragma once

namespace landfall {

/// Serves one node, from the descriptors that EngineFd lists, until the job has ended.
void run_engine();

}  // namespace landfall
