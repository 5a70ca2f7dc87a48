#include "fork.hpp"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <span>
#include <string_view>

#include "fork_tracer.hpp"
#include "mappings.hpp"
#include "protections.hpp"
#include "statics.hpp"
#include "stopped_threads.hpp"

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
  void* aside = nullptr;  ///< Where the variables lie while the copy stands in for them.
};

struct Move {
  Segment pages;
  std::byte* to = nullptr;
};

/// From just before a fork until just after it.
struct Fork {
  std::array<Snapshot, 64> room;
  std::span<Snapshot> snapshots;
  std::array<Move, 4096> room_for_moves;
  std::span<Move> moves;
  Protections protections;
  long parent = 0;
  long thread = 0;
  bool has_static_stack = false;
  bool copies_stand_in = false;
  bool child_has_variables = false;
  bool has_put_off_signal_stack = false;
  stack_t programs_signal_stack{};
  sigset_t programs_mask{};
  struct sigaction programs_action {};
};

Fork current;
bool has_oldest_handlers = false;

void on_fault(int signal, siginfo_t* info, void* context);

void stop_catching_faults() {
  struct sigaction replaced {};
  __sigaction(SIGSEGV, &current.programs_action, &replaced);
  // The program has set another meanwhile.
  if (replaced.sa_sigaction != on_fault) __sigaction(SIGSEGV, &replaced, nullptr);
}

void move(const Segment& pages, void* to) {
  if (syscall(SYS_mremap, pages.start, pages.bytes, pages.bytes, MREMAP_MAYMOVE | MREMAP_FIXED,
              to) != -1)
    return;
  static constexpr std::string_view kText =
      "landfall: no memory for a forked child's static variables\n";
  syscall(SYS_write, STDERR_FILENO, kText.data(), kText.size());
  if (current.copies_stand_in) syscall(SYS_kill, current.parent, SIGKILL);
  syscall(SYS_exit_group, EXIT_FAILURE);
}

void put_copies_in_place() {
  for (const auto& [variables, copy, aside] : current.snapshots)
    move({static_cast<std::byte*>(copy), variables.bytes}, variables.start);
  current.protections.restore();
}

/// At the child's first touch of a variable, or else in this library's fork handler.
void give_child_its_variables() {
  if (current.child_has_variables) return;
  current.child_has_variables = true;
  if (!current.copies_stand_in) put_copies_in_place();
  stop_catching_faults();
}

void take_snapshots() {
  std::size_t position = 0;
  for (const auto& [variables, copy, aside] : current.snapshots) {
    if (copy != MAP_FAILED) copy_variables(static_cast<std::byte*>(copy), variables, position);
    position += variables.bytes;
  }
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

/// Finds each of the variables' mappings a place to wait. Older kernels move only one in a call.
bool make_room_aside() {
  std::size_t count = 0;
  for (auto& [variables, copy, aside] : current.snapshots) {
    aside = reinterpret_cast<void*>(syscall(SYS_mmap, nullptr, variables.bytes, PROT_NONE,
                                            MAP_PRIVATE | MAP_ANONYMOUS, -1L, 0L));
    if (copy == MAP_FAILED || aside == MAP_FAILED) return false;
    const auto note = [&, first = variables.start, to = aside](const MappedPart& part) {
      if (count++ >= current.room_for_moves.size()) return;
      current.room_for_moves[count - 1] = {
          part.pages, static_cast<std::byte*>(to) + (part.pages.start - first)};
    };
    if (!for_each_mapping(variables, std::cref(note)) || count > current.room_for_moves.size())
      return false;
  }
  current.moves = std::span(current.room_for_moves).first(count);
  return true;
}

/// Older handlers have run since the snapshots were taken. And a child whose stack is among the
/// variables cannot wait for a fault, so the copies stand in for them during the call.
bool at_the_fork() {
  for (const auto& [variables, copy, aside] : current.snapshots) {
    if (copy != MAP_FAILED && syscall(SYS_madvise, copy, variables.bytes, MADV_DONTNEED) != 0)
      std::memset(copy, 0, variables.bytes);  // It is locked.
  }
  take_snapshots();
  if (!current.has_static_stack || !stop_threads_beside(current.parent, current.thread) ||
      !make_room_aside())
    return false;
  current.copies_stand_in = true;
  for (const auto& [pages, to] : current.moves) move(pages, to);
  put_copies_in_place();
  return true;
}

void bring_back() {
  for (const auto& [pages, to] : current.moves) move({to, pages.bytes}, pages.start);
  for (auto& [variables, copy, aside] : current.snapshots) {
    // Now, since other threads may soon map something where the pages were.
    syscall(SYS_munmap, aside, variables.bytes);
    copy = aside = MAP_FAILED;
  }
}

/// In the child, the kernel could not write the frame of on_fault to a stack among the variables.
void put_off_static_signal_stack() {
  stack_t stack{};
  syscall(SYS_sigaltstack, nullptr, &stack);
  current.programs_signal_stack = stack;
  auto* const first = static_cast<std::byte*>(stack.ss_sp);
  const bool is_static = std::ranges::any_of(variable_pages(), [&](const Segment& variables) {
    return variables.between(first, first + stack.ss_size).bytes > 0;
  });
  stack_t none{};
  none.ss_flags = SS_DISABLE;
  current.has_put_off_signal_stack = is_static && syscall(SYS_sigaltstack, &none, nullptr) == 0;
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
  current.copies_stand_in = false;
  current.has_static_stack = std::ranges::any_of(variable_pages(), [](const Segment& variables) {
    return variables.holds(__builtin_frame_address(0), 1);
  });
  current.protections.note();

  std::size_t count = 0;
  for (const Segment& variables : variable_pages()) {
    void* copy =
        mmap(nullptr, variables.bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise(variables.start, variables.bytes, MADV_DONTFORK);
    current.room.at(count++) = {variables, copy, MAP_FAILED};
  }
  current.snapshots = std::span(current.room).first(count);
  take_snapshots();

  put_off_static_signal_stack();
  struct sigaction ours {};
  ours.sa_sigaction = on_fault;
  ours.sa_flags = SA_SIGINFO | SA_ONSTACK;
  __sigaction(SIGSEGV, &ours, &current.programs_action);
  if (!has_oldest_handlers || current.has_static_stack) trace_fork({at_the_fork, bring_back});
}

/// Signals come back last, since their handlers may fork.
void end_fork() {
  const sigset_t mask = current.programs_mask;
  const bool has_blocked = !current.snapshots.empty();
  if (has_blocked && current.has_put_off_signal_stack) {
    stack_t now{};
    syscall(SYS_sigaltstack, nullptr, &now);
    // Unless an older fork handler has set another.
    if (now.ss_size == 0) syscall(SYS_sigaltstack, &current.programs_signal_stack, nullptr);
  }
  current.protections.forget();
  fork_mutex().unlock();
  if (has_blocked) pthread_sigmask(SIG_SETMASK, &mask, nullptr);
}

void in_parent() {
  end_tracing_fork();
  if (!current.snapshots.empty()) stop_catching_faults();
  for (const auto& [variables, copy, aside] : current.snapshots) {
    madvise(variables.start, variables.bytes, MADV_DOFORK);
    if (copy != MAP_FAILED) munmap(copy, variables.bytes);
    if (aside != MAP_FAILED) munmap(aside, variables.bytes);
  }
  end_fork();
}

void in_child() {
  forget_fork_tracer();
  if (!current.snapshots.empty()) {
    give_child_its_variables();
    forget_shared_variables();
  }
  end_fork();
}

/// The oldest handlers run nearest to the fork, so the snapshot has what all others store. The
/// library is linked to be initialized first, even before the C library has set `environ`.
[[gnu::constructor]] void prepare_for_fork() {
  has_oldest_handlers = environ == nullptr;
  pthread_atfork(before_fork, in_parent, in_child);
}

}  // namespace

std::mutex& fork_mutex() {
  static std::mutex mutex;
  return mutex;
}

}  // namespace landfall::shmem
