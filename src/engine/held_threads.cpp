#include "engine/held_threads.hpp"

#include <fcntl.h>

#include <utility>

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

}  // namespace

void HeldThreads::enrol(int lane) {
  std::error_code without_proc;
  const std::scoped_lock lock(mutex_);
  folders_[lane] = "/proc" / std::filesystem::read_symlink("/proc/thread-self", without_proc);
}

/// A lane that a debugger has stopped does not sleep, and does not answer its bell either.
void HeldThreads::look_at_idle(int lane, Time now) {
  ThreadStatus& thread = status_.threads[lane];
  Time ran_at = thread.ran_at.load();
  if (ran_at > now || !thread.is_idle.load()) return;
  if (state_of(folders_[lane]) != 'S' || thread.asleep.load() == 0) return waker_.wake_thread(lane);
  // All are then due in the same pass, which finds the cache cold only once.
  thread.ran_at.compare_exchange_strong(
      ran_at, now + kLongestSleep - now.time_since_epoch() % kLongestSleep);
}

/// A thread that is to stop shows as ready until it gets a core, so its process is asked too.
bool HeldThreads::is_ready(const Rank& rank) {
  if (rank.queues->pid != rank.pid) return false;  // Its threads have other numbers here.
  const std::filesystem::path process = "/proc/" + std::to_string(rank.pid);
  return state_of(process / "task" / std::to_string(rank.queues->beating_thread.load())) == 'R' &&
         state_of(process) != 'T';
}

void HeldThreads::find_ready(Time now) {
  for (int lane = 0; lane < std::ssize(folders_); ++lane) {
    ThreadStatus& thread = status_.threads[lane];
    if (now - thread.ran_at.load() > kBeatPeriod && state_of(folders_[lane]) == 'R')
      thread.ready_at.store(now);
  }
  for (Rank& rank : ranks_) {
    const std::uint64_t beat = rank.queues->beat.load();
    if (std::exchange(rank.beat, beat) != beat) rank.beat_at = now;
    if (now - rank.beat_at > 3 * kBeatPeriod / 2 && is_ready(rank))
      rank.queues->ready_at.store(now);
  }
}

void HeldThreads::look(Time now) {
  const std::scoped_lock lock(mutex_);
  if (now >= next_search_) {
    next_search_ = now + kBeatPeriod / 2;
    find_ready(now);
  }
  for (int lane = 0; lane < std::ssize(folders_); ++lane) {
    look_at_idle(lane, now);
    ThreadStatus& thread = status_.threads[lane];
    if (now - thread.ran_at.load() <= kBeatPeriod || !thread.is_copying.load()) continue;
    // Without an answer from Linux, it is not taken for stopped by a signal or a debugger.
    if (const char state = state_of(folders_[lane]); state != 'T' && state != 't')
      thread.held_at.store(now);
  }
}

}  // namespace landfall
