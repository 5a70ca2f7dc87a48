#include "engine/held_lanes.hpp"

#include <sys/syscall.h>

#include <fstream>

#include "base/silence.hpp"

namespace landfall {
namespace {

/// The system call in which a thread sleeps. -1 if it runs, or a signal or a debugger has stopped
/// it.
long call_asleep_in(const std::filesystem::path& thread) {
  std::string status;
  std::getline(std::ifstream(thread / "stat"), status);
  const bool sleeps =
      status.find(") D ") != std::string::npos || status.find(") S ") != std::string::npos;
  long number = -1;
  return sleeps && std::ifstream(thread / "syscall") >> number ? number : -1;
}

/// A lane makes these calls only in ProcessMemory.
bool is_copy(long call) {
  return call == SYS_pread64 || call == SYS_pwrite64 || call == SYS_process_vm_readv ||
         call == SYS_process_vm_writev;
}

}  // namespace

void HeldLanes::enrol(int lane) {
  std::error_code without_proc;
  const std::scoped_lock lock(mutex_);
  folders_[lane] = "/proc" / std::filesystem::read_symlink("/proc/thread-self", without_proc);
}

void HeldLanes::look(Time now) {
  const std::scoped_lock lock(mutex_);
  std::array<long, kMaxLanes> calls{};
  bool any_copies = false;
  for (std::size_t lane = 0; lane < folders_.size(); ++lane) {
    const bool is_late = now - status_.threads[lane].ran_at.load() > kBeatPeriod;
    calls[lane] = is_late ? call_asleep_in(folders_[lane]) : -1;
    any_copies |= is_copy(calls[lane]);
  }
  for (std::size_t lane = 0; any_copies && lane < folders_.size(); ++lane) {
    // Lanes take turns at a rank's exposed memory.
    if (is_copy(calls[lane]) || calls[lane] == SYS_futex) status_.threads[lane].held_at.store(now);
  }
}

}  // namespace landfall
