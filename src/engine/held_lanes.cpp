#include "engine/held_lanes.hpp"

#include <fcntl.h>
#include <sys/syscall.h>

#include <fstream>

#include "base/fd.hpp"

namespace landfall {
namespace {

/// The letter that `ps` shows, or 0.
char state_of(const std::filesystem::path& thread) {
  const Fd file(open((thread.native() + "/stat").c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 64> start{};
  if (!file || read(file.get(), start.data(), start.size() - 1) <= 0) return 0;
  const std::size_t name_end = std::string_view(start.data()).rfind(") ");
  return name_end == std::string_view::npos ? '\0' : start[name_end + 2];
}

/// The system call in which a thread sleeps. -1 if it runs, or a signal or a debugger has stopped
/// it.
long call_asleep_in(const std::filesystem::path& thread) {
  const char state = state_of(thread);
  const bool sleeps = state == 'D' || state == 'S';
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

/// A lane that a debugger has stopped does not sleep, and does not answer its bell either.
void HeldLanes::look_at_idle(int lane, Time now) {
  ThreadStatus& thread = status_.threads[lane];
  Time ran_at = thread.ran_at.load();
  if (ran_at > now || !thread.is_idle.load()) return;
  if (state_of(folders_[lane]) != 'S' || thread.asleep.load() == 0) return waker_.wake_thread(lane);
  // All are then due in the same pass, which finds the cache cold only once.
  thread.ran_at.compare_exchange_strong(
      ran_at, now + kLongestSleep - now.time_since_epoch() % kLongestSleep);
}

void HeldLanes::look(Time now) {
  const std::scoped_lock lock(mutex_);
  std::array<long, kMaxLanes> calls{};
  bool any_copies = false;
  for (std::size_t lane = 0; lane < folders_.size(); ++lane) {
    look_at_idle(static_cast<int>(lane), now);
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
