#pragma once

#include <sys/types.h>

#include <span>
#include <string>

#include "base/time.hpp"

// What Linux says of a process's use of the cores. All are zero or empty for one that is not seen.

namespace landfall {

struct ThreadId {
  pid_t process = 0;
  pid_t thread = 0;

  bool operator==(const ThreadId&) const = default;
};

/// Since the thread or process began.
struct CoreTimes {
  ThreadId of;
  Duration running{};
  Duration starved{};  ///< Ready to run, but without a core. A quota counts too.
  Duration all_threads{};
};

CoreTimes core_times_of(ThreadId id);
/// R, S, D or T, as `ps` shows them, or '?'.
char state_of(ThreadId id);
std::string program_of(pid_t process);

struct Cores {
  int count = 0;
  std::uint64_t id = 0;  ///< See NodeReport::Head.
};

/// Those on which any of `processes` may run.
Cores cores_of(std::span<const pid_t> processes);

/// Times some microseconds of arithmetic that depends only on the processor's clock.
Duration time_fixed_loop();

}  // namespace landfall
