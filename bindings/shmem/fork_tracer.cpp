#include "fork_tracer.hpp"

#include <fcntl.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "stopped_threads.hpp"

namespace landfall::shmem {
namespace {

using Call = __ptrace_syscall_info;

constexpr int kAtACall = SIGTRAP | 0x80;
constexpr int kWillRestart = -513;                     ///< The kernel's ERESTARTNOINTR.
constexpr std::uint64_t kSignalsOfGlibc = 3ULL << 31;  ///< 32 and 33, of pthread_cancel and setgid.

/// The kernel sets kGone as the tracer ends.
enum Phase : int { kGone, kStarting, kTracing };

struct Tracer {
  AtTheFork work{};
  long thread = 0;
  long process = 0;
  std::atomic<int> phase = kGone;
  alignas(16) std::array<std::byte, 256 << 10> stack{};
};

constinit Tracer tracer;

long trace(int request, long address = 0, long data = 0) {
  return syscall(SYS_ptrace, request, tracer.thread, address, data);
}

/// 0 if the thread is gone.
int await_stop() {
  int status = 0;
  syscall(SYS_wait4, tracer.thread, &status, __WALL, nullptr);
  return WIFSTOPPED(status) ? status : 0;
}

/// Until the thread enters or leaves a system call. Its signals and suspensions hold.
std::optional<Call> await_call() {
  for (int status = await_stop(); status != 0; status = await_stop()) {
    const int signal = WSTOPSIG(status);
    if (signal == kAtACall) {
      Call call{};
      if (trace(PTRACE_GET_SYSCALL_INFO, sizeof call, reinterpret_cast<long>(&call)) < 0) break;
      return call;
    }
    if (status >> 16 == PTRACE_EVENT_STOP) {
      trace(signal == SIGTRAP ? PTRACE_SYSCALL : PTRACE_LISTEN);
    } else {
      trace(PTRACE_SYSCALL, 0, signal);
    }
  }
  return std::nullopt;
}

bool enters_fork(const Call& call) {
  return call.op == PTRACE_SYSCALL_INFO_ENTRY && call.entry.nr == SYS_clone &&
         (call.entry.args[0] & CLONE_VM) == 0;
}

bool has_result(const Call& call) {
  return call.op == PTRACE_SYSCALL_INFO_EXIT && call.exit.rval != kWillRestart;
}

bool run_until(bool (*is_wanted)(const Call&)) {
  for (;;) {
    trace(PTRACE_SYSCALL);
    const std::optional<Call> call = await_call();
    if (!call || is_wanted(*call)) return call.has_value();
  }
}

/// The thread goes on when this process exits.
int follow(void* /*unused*/) {
  // The end of a main thread is not reported while this process traces others.
  syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL, 0L, 0L, 0L);
  if (trace(PTRACE_SEIZE, 0, PTRACE_O_TRACESYSGOOD) != 0) return 0;
  trace(PTRACE_INTERRUPT);
  if (!await_call()) return 0;
  tracer.phase = kTracing;
  syscall(SYS_futex, &tracer.phase, FUTEX_WAKE, 1, nullptr, nullptr, 0);
  if (!run_until(enters_fork) || !tracer.work.before()) return 0;
  // A handler would store to pages that `after` drops. The caller cannot block glibc's own signals.
  std::uint64_t mask = 0;
  trace(PTRACE_GETSIGMASK, sizeof mask, reinterpret_cast<long>(&mask));
  const std::uint64_t wider = mask | kSignalsOfGlibc;
  trace(PTRACE_SETSIGMASK, sizeof wider, reinterpret_cast<long>(&wider));
  run_until(has_result);
  tracer.work.after();
  trace(PTRACE_SETSIGMASK, sizeof mask, reinterpret_cast<long>(&mask));
  return 0;
}

/// After `unshare` or `setns`, a tracer would not find the thread, and its end may close the
/// namespace.
bool children_share_pid_namespace() {
  const auto target = [](const char* link) {
    std::array<char, 32> text{};
    syscall(SYS_readlinkat, AT_FDCWD, link, text.data(), text.size());
    return text;
  };
  return target("/proc/thread-self/ns/pid") == target("/proc/thread-self/ns/pid_for_children");
}

}  // namespace

void trace_fork(const AtTheFork& work) {
  if (!could_trace_threads() || !children_share_pid_namespace()) return;
  tracer.work = work;
  tracer.thread = syscall(SYS_gettid);
  tracer.phase = kStarting;
  tracer.process = __clone(follow, tracer.stack.data() + tracer.stack.size(),
                           CLONE_VM | CLONE_FILES | CLONE_CHILD_CLEARTID, nullptr, nullptr, nullptr,
                           &tracer.phase);
  while (tracer.process > 0 && tracer.phase == kStarting)
    syscall(SYS_futex, &tracer.phase, FUTEX_WAIT, kStarting, nullptr, nullptr, 0);
}

void end_tracing_fork() {
  if (tracer.process > 0) {
    // It is still there only if it has not recognized the fork.
    if (tracer.phase != kGone) syscall(SYS_kill, tracer.process, SIGKILL);
    syscall(SYS_wait4, tracer.process, nullptr, __WALL, nullptr);
  }
  forget_fork_tracer();
}

void forget_fork_tracer() { tracer.process = 0; }

}  // namespace landfall::shmem
