#include "fork.hpp"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <span>
#include <string_view>

#include "protections.hpp"
#include "statics.hpp"

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): glibc's name.
extern "C" int __sigaction(int signal, const struct sigaction* action, struct sigaction* before);

// The child starts without the variables' pages, since after a dlopen older fork handlers run
// before this library can replace them. Until then this file must not touch the variables either.
// So it uses neither malloc nor a call that a sanitizer replaces, whose state may be among them.
namespace landfall::shmem {
namespace {

struct Snapshot {
  Segment variables;
  void* copy = nullptr;
};

/// From just before a fork until just after it.
struct Fork {
  std::array<Snapshot, 64> room;
  std::span<Snapshot> snapshots;
  Protections protections;
  long parent = 0;
  long thread = 0;
  bool child_has_variables = false;
  sigset_t programs_mask{};
  struct sigaction programs_action {};
};

Fork current;

void on_fault(int signal, siginfo_t* info, void* context);

void stop_catching_faults() {
  struct sigaction replaced {};
  __sigaction(SIGSEGV, &current.programs_action, &replaced);
  // The program has set another meanwhile.
  if (replaced.sa_sigaction != on_fault) __sigaction(SIGSEGV, &replaced, nullptr);
}

/// At the child's first touch of a variable, or else in this library's fork handler.
void give_child_its_variables() {
  if (current.child_has_variables) return;
  current.child_has_variables = true;
  for (const auto& [variables, copy] : current.snapshots) {
    if (syscall(SYS_mremap, copy, variables.bytes, variables.bytes, MREMAP_MAYMOVE | MREMAP_FIXED,
                variables.start) == -1) {
      static constexpr std::string_view kText =
          "landfall: no memory for a forked child's static variables\n";
      syscall(SYS_write, STDERR_FILENO, kText.data(), kText.size());
      syscall(SYS_exit_group, EXIT_FAILURE);
    }
  }
  current.protections.restore();
  stop_catching_faults();
}

/// A fault of the program's own comes again, until its own handler is back.
void on_fault(int signal, siginfo_t* info, void* /*context*/) {
  if (syscall(SYS_getpid) != current.parent) {
    give_child_its_variables();
  } else if (syscall(SYS_gettid) == current.thread) {
    stop_catching_faults();
  } else {
    syscall(SYS_sched_yield);
  }
  if (info->si_code <= 0) raise(signal);
}

void before_fork() {
  fork_mutex().lock();
  current.snapshots = {};
  if (!variables_are_shared()) return;
  sigset_t all;
  sigfillset(&all);
  sigdelset(&all, SIGSEGV);
  pthread_sigmask(SIG_SETMASK, &all, &current.programs_mask);
  current.parent = getpid();
  current.thread = gettid();
  current.child_has_variables = false;
  current.protections.note();

  std::size_t count = 0;
  std::size_t position = 0;
  for (const Segment& variables : variable_pages()) {
    void* copy =
        mmap(nullptr, variables.bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (copy != MAP_FAILED) copy_variables(static_cast<std::byte*>(copy), variables, position);
    madvise(variables.start, variables.bytes, MADV_DONTFORK);
    current.room.at(count++) = {variables, copy};
    position += variables.bytes;
  }
  current.snapshots = std::span(current.room).first(count);

  struct sigaction ours {};
  ours.sa_sigaction = on_fault;
  ours.sa_flags = SA_SIGINFO | SA_ONSTACK;
  __sigaction(SIGSEGV, &ours, &current.programs_action);
}

/// Signals come back last, since their handlers may fork.
void end_fork() {
  const sigset_t mask = current.programs_mask;
  const bool has_blocked = !current.snapshots.empty();
  current.protections.forget();
  fork_mutex().unlock();
  if (has_blocked) pthread_sigmask(SIG_SETMASK, &mask, nullptr);
}

void in_parent() {
  if (!current.snapshots.empty()) stop_catching_faults();
  for (const auto& [variables, copy] : current.snapshots) {
    madvise(variables.start, variables.bytes, MADV_DOFORK);
    munmap(copy, variables.bytes);
  }
  end_fork();
}

void in_child() {
  if (!current.snapshots.empty()) {
    give_child_its_variables();
    forget_shared_variables();
  }
  end_fork();
}

/// The oldest handlers run nearest to the fork, so the snapshot has what all others store. The
/// library is linked to be initialized first.
[[gnu::constructor]] void prepare_for_fork() { pthread_atfork(before_fork, in_parent, in_child); }

}  // namespace

std::mutex& fork_mutex() {
  static std::mutex mutex;
  return mutex;
}

}  // namespace landfall::shmem
