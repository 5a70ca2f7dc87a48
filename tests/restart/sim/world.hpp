#pragma once

#include <cstdint>
#include <string>

namespace restart_sim {

struct Result {
  bool succeeded = false;
  int faults = 0;
  int attempts = 0;
};

/// Runs the launchers of one job, with faults drawn from `seed`. Throws Violation. In some
/// schedules each machine starts a second run as soon as its launcher has exited.
///
/// With an even seed a machine loses its memory only once the last loss has been made good, and
/// the job must succeed unless one does after the ranks have left. With an odd seed anything may
/// happen, and every launcher must end.
Result run_schedule(std::uint64_t seed, bool traces);

}  // namespace restart_sim
