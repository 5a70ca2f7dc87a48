#pragma once

#include <sys/types.h>

#include <functional>
#include <thread>

#include "area.hpp"

namespace workload {

/// Watches one block arrive, and stops a process when only a part of it is there.
class Tripwire {
 public:
  /// Before the step, once `area` expects the block. Runs `announce` in another thread, just
  /// before it stops `victim`.
  Tripwire(const Area& area, Range block, pid_t victim, std::function<void()> announce);

 private:
  std::jthread watcher_;
};

}  // namespace workload
