#pragma once

#include <cstdint>
#include <string>

#include "base/time.hpp"

namespace landfall {

/// A program may leave its Job in good order and then exit with an error, as `return 3` does. Its
/// run has then not finished. The writer is gone by that time, so the rank tells the folder itself.
struct LeftRun {
  std::string root;  ///< --checkpoint-dir, or empty if the run was not marked as finished.
  std::string name;
  std::uint64_t id = 0;
  Duration patience{};
};

/// Only the last call in a process counts.
void watch_exit_status(LeftRun run);

}  // namespace landfall
