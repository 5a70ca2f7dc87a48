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
#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <fstream>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "fork.hpp"
#include "landfall/error.hpp"

namespace landfall::shmem {
namespace {

using Clock = std::chrono::steady_clock;

/// The job's own thread is stopped too, and must not miss its heartbeats for one in a slow read.
constexpr auto kPatience = std::chrono::milliseconds(200);
/// Nobody goes on between these. The forking thread holds malloc's locks, so few could.
constexpr int kTriesAtAFork = 5;
constexpr std::size_t kStackBytes = 256 << 10;

/// The state of all threads is the last of these that any has.
enum class State : std::uint8_t { stopped, stopping, denied };

long trace(int request, pid_t thread, void* result = nullptr) {
  return syscall(SYS_ptrace, request, thread, nullptr, result);
}

/// Threads cannot trace each other, nor outlast a SIGSTOP. So this is a process, which shares the
/// caller's memory. The caller sleeps in the kernel meanwhile, and takes no part in a SIGSTOP. That
/// therefore never completes, and no shell learns of it.
class Stopper {
 public:
  Stopper(Stop way, bool is_trial, pid_t process = getpid(), pid_t caller = gettid())
      : way_(way), is_trial_(is_trial), process_(process), caller_(caller) {
    fmt::format_to(folder_.data(), "/proc/{}/task", process);
    fmt::format_to(status_.data(), "{}/{}/status", folder_.data(), caller);
  }

  /// In the process that stops them.
  State stop_threads() {
    const int folder = static_cast<int>(
        syscall(SYS_openat, AT_FDCWD, folder_.data(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (folder < 0) return State::denied;
    State state = State::stopping;
    const auto deadline = Clock::now() + kPatience;
    // A thread may start another after the list was read, and stop before it is looked at.
    for (int looks = 0; looks < 2; looks = state == State::stopped ? looks + 1 : 0) {
      if (looks == 0 && Clock::now() > deadline) break;
      state = stop_all(folder);
      if (state == State::denied) break;
      if (state == State::stopping) sched_yield();
    }
    syscall(SYS_close, folder);
    return state;
  }

  /// The threads go on when the process exits.
  State run(const std::function<void()>& work) {
    work_ = &work;
    state_ = State::denied;  // Also if a filter of system calls kills the process.
    std::vector<std::byte> stack(kStackBytes);
    const std::scoped_lock no_fork(fork_mutex());
    // Not clone(), which a sanitizer takes for a fork.
    const pid_t process = __clone(main, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK, this);
    if (process > 0) waitpid(process, nullptr, __WALL);
    if (has_continued_) take_own_sigcont();
    return state_;
  }

 private:
  static int main(void* stopper) {
    // No core file then. A limit of 0 would not hold for one that goes to a pipe.
    const rlimit no_core{1, 1};
    setrlimit(RLIMIT_CORE, &no_core);
    auto& self = *static_cast<Stopper*>(stopper);
    // Nothing may be stopped that a filter would then keep from going on.
    if (self.way_ == Stop::by_signal && self.is_trial_ && !self.continue_all()) return 0;
    const State state = self.stop_threads();
    if (state == State::stopped) (*self.work_)();
    self.state_ = state;
    if (self.has_stopped_) self.continue_all();
    return 0;
  }

  /// SIGCONT discards a suspension from outside. Its signal is pending for the whole process, while
  /// ours go to single threads. The threads then go on with the SIGCONT that ends it.
  bool continue_all() {
    const std::uint64_t pending = pending_for_process();
    if ((pending >> (SIGSTOP - 1) & 1) != 0 && has_stopped_) return true;
    has_continued_ = send(caller_, SIGCONT);
    // The program may catch these, so they need not be followed by a SIGCONT.
    for (const int number : {SIGTSTP, SIGTTIN, SIGTTOU}) {
      if ((pending >> (number - 1) & 1) != 0) syscall(SYS_kill, process_, number);
    }
    return has_continued_;
  }

  std::uint64_t pending_for_process() const {
    static constexpr std::string_view kLabel = "\nShdPnd:\t";
    std::array<char, 32 << 10> text{};
    const long file = syscall(SYS_openat, AT_FDCWD, status_.data(), O_RDONLY | O_CLOEXEC);
    syscall(SYS_read, file, text.data(), text.size() - 1);
    syscall(SYS_close, file);
    const std::size_t at = std::string_view(text.data()).find(kLabel);
    return at == std::string_view::npos ? 0 : std::strtoull(&text[at + kLabel.size()], nullptr, 16);
  }

  bool send(pid_t thread, int signal) const {
    return syscall(SYS_tgkill, process_, thread, signal) == 0;
  }

  /// It continues every thread, but is pending only for this one. The program must not get it.
  static void take_own_sigcont() {
    sigset_t wanted;
    sigemptyset(&wanted);
    sigaddset(&wanted, SIGCONT);
    const timespec at_once{};
    sigtimedwait(&wanted, nullptr, &at_once);
  }

  State stop_all(int folder) {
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

  State stop(int folder, pid_t thread) {
    if (way_ == Stop::none) return State::stopped;
    return way_ == Stop::by_tracing ? seize(folder, thread) : signal(folder, thread);
  }

  State signal(int folder, pid_t thread) {
    if (has_ended(folder, thread)) return State::stopped;
    std::array<char, 64> text{};
    fmt::format_to(text.data(), "{}/stat", thread);
    const long file = syscall(SYS_openat, folder, text.data(), O_RDONLY | O_CLOEXEC);
    const long bytes = syscall(SYS_read, file, text.data(), text.size());
    syscall(SYS_close, file);
    if (bytes <= 0) return has_ended(folder, thread) ? State::stopping : State::denied;
    const std::string_view stat(text.data(), bytes);
    const char state = stat[stat.rfind(')') + 2];
    if (state == 'T' || state == 'Z') return State::stopped;
    has_stopped_ = true;
    return send(thread, SIGSTOP) || errno == ESRCH ? State::stopping : State::denied;
  }

  static State seize(int folder, pid_t thread) {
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

  const Stop way_;
  const bool is_trial_;
  const pid_t process_;
  const pid_t caller_;
  std::array<char, 32> folder_{};
  std::array<char, 64> status_{};
  const std::function<void()>* work_ = nullptr;
  State state_ = State::denied;
  bool has_stopped_ = false;  ///< With a signal.
  bool has_continued_ = false;
};

std::atomic<bool> could_trace = false;

/// Valgrind makes a fork of the stopper, whose answer is lost, as its work would be.
bool is_allowed(Stop way) {
  return Stopper(way, true).run([] {}) != State::denied;
}

bool is_traced() {
  std::ifstream status("/proc/thread-self/status");
  std::string word;
  while (status >> word && word != "TracerPid:") continue;
  return !(status >> word) || word != "0";
}

}  // namespace

bool can_trace_threads() {
  // Under Yama a process must name its tracer, which replaces any leave that MPI has given to all.
  return could_trace = is_allowed(Stop::by_tracing) ||
                       (prctl(PR_SET_PTRACER, getpid()) == 0 && is_allowed(Stop::by_tracing));
}

bool could_trace_threads() { return could_trace; }

bool can_signal_threads() {
  return getpid() != 1 && !is_traced() && is_allowed(Stop::none) && is_allowed(Stop::by_signal);
}

void with_threads_stopped(Stop way, const std::function<void()>& work) {
  for (State state = State::stopping; state != State::stopped;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));  // The threads' turn.
    state = Stopper(way, false).run(work);
    if (state == State::denied) throw Error(Code::startup, "cannot stop the other threads");
  }
}

bool stop_threads_beside(pid_t process, pid_t caller) {
  Stopper stopper(Stop::by_tracing, false, process, caller);
  State state = State::stopping;
  for (int tries = 0; tries < kTriesAtAFork && state == State::stopping; ++tries)
    state = stopper.stop_threads();
  return state == State::stopped;
}

}  // namespace landfall::shmem
