#include "stopped_threads.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <string>
#include <thread>
#include <vector>

#include "landfall/error.hpp"

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): glibc's name.
extern "C" int __clone(int (*run)(void*), void* stack, int flags, void* argument, ...);

namespace landfall::shmem {
namespace {

using Clock = std::chrono::steady_clock;

/// The job's own thread is stopped too, and must not miss its heartbeats for one in a slow read.
constexpr auto kPatience = std::chrono::milliseconds(200);
constexpr std::size_t kStackBytes = 256 << 10;

/// The state of all threads is the last of these that any has.
enum class State : std::uint8_t { stopped, stopping, denied };

long trace(int request, pid_t thread, void* result = nullptr) {
  return syscall(SYS_ptrace, request, thread, nullptr, result);
}

/// Threads cannot trace each other. So this is a process, which shares the caller's memory.
class Tracer {
 public:
  /// The threads go on when the process exits.
  State run(const std::function<void()>& work) {
    work_ = &work;
    state_ = State::denied;  // Also if a filter of system calls kills the process.
    std::vector<std::byte> stack(kStackBytes);
    // Not clone(), which a sanitizer takes for a fork. The caller sleeps meanwhile.
    const pid_t process = __clone(main, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK, this);
    if (process > 0) waitpid(process, nullptr, __WALL);
    return state_;
  }

 private:
  static int main(void* tracer) {
    // No core file then. A limit of 0 would not hold for one that goes to a pipe.
    const rlimit no_core{1, 1};
    setrlimit(RLIMIT_CORE, &no_core);
    auto& self = *static_cast<Tracer*>(tracer);
    self.state_ = self.stop_and_work();
    return 0;
  }

  State stop_and_work() const {
    const int folder = static_cast<int>(
        syscall(SYS_openat, AT_FDCWD, folder_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (folder < 0) return State::denied;
    State state = State::stopping;
    const auto deadline = Clock::now() + kPatience;
    // A thread may start another after the list was read, and stop before it is looked at.
    for (int looks = 0; looks < 2; looks = state == State::stopped ? looks + 1 : 0) {
      if (looks == 0 && Clock::now() > deadline) return state;
      state = stop_all(folder);
      if (state == State::denied) return state;
      if (state == State::stopping) sched_yield();
    }
    (*work_)();
    return state;
  }

  State stop_all(int folder) const {
    State all = State::stopped;
    alignas(dirent64) std::array<char, 4096> entries{};
    lseek(folder, 0, SEEK_SET);
    for (ssize_t end = 0; (end = getdents64(folder, entries.data(), entries.size())) > 0;) {
      for (ssize_t at = 0; at < end;) {
        const auto* entry = reinterpret_cast<const dirent64*>(&entries[at]);
        const auto thread = static_cast<pid_t>(std::strtol(entry->d_name, nullptr, 10));
        if (thread != 0 && thread != caller_) all = std::max(all, stop(folder, thread));
        at += entry->d_reclen;
      }
    }
    return all;
  }

  static State stop(int folder, pid_t thread) {
    unsigned long event = 0;
    if (trace(PTRACE_GETEVENTMSG, thread, &event) == 0 || has_ended(folder, thread)) {
      return State::stopped;
    }
    trace(PTRACE_SEIZE, thread);  // In vain if it is ours already.
    const bool is_ours = trace(PTRACE_INTERRUPT, thread) == 0;
    return is_ours || has_ended(folder, thread) ? State::stopping : State::denied;
  }

  /// It may still be listed then, but has no executable.
  static bool has_ended(int folder, pid_t thread) {
    std::array<char, 32> path{};
    fmt::format_to(path.data(), "{}/exe", thread);
    char first = 0;
    return syscall(SYS_readlinkat, folder, path.data(), &first, 1) < 0 &&
           (errno == ENOENT || errno == ESRCH);
  }

  const std::string folder_ = fmt::format("/proc/{}/task", getpid());
  const pid_t caller_ = gettid();
  const std::function<void()>* work_ = nullptr;
  State state_ = State::denied;
};

}  // namespace

bool can_stop_threads() {
  // Valgrind makes a fork of the tracer, whose answer is lost, as its work would be.
  const auto is_allowed = [] { return Tracer().run([] {}) != State::denied; };
  // Under Yama a process must name its tracer, which replaces any leave that MPI has given to all.
  return is_allowed() || (prctl(PR_SET_PTRACER, getpid()) == 0 && is_allowed());
}

void with_threads_stopped(const std::function<void()>& work) {
  for (State state = State::stopping; state != State::stopped;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));  // The threads' turn.
    state = Tracer().run(work);
    if (state == State::denied) throw Error(Code::startup, "cannot stop the other threads");
  }
}

}  // namespace landfall::shmem
