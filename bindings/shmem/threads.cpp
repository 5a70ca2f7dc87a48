#include "threads.hpp"

#include <dlfcn.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <csignal>
#include <fstream>
#include <map>
#include <string>
#include <thread>
#include <utility>

#include "base/program_threads.hpp"
#include "fork.hpp"

namespace landfall::shmem {
namespace {

/// Counts the beginnings and ends of holds, and so is odd during one.
std::atomic<unsigned> phase = 0;
struct sigaction programs_action;

/// Stays installed, since a fault may be delivered long after the pages are back. So a thread tries
/// once more before its fault counts as the program's own.
void on_fault(int signal, siginfo_t* info, void* /*context*/) {
  [[gnu::tls_model("initial-exec")]] thread_local unsigned tried_in = 0;
  const bool was_sent = info->si_code <= 0;
  const unsigned now = phase;
  if (!was_sent && (std::exchange(tried_in, now) != now || now % 2 == 1)) {
    sched_yield();
    return;
  }
  sigaction(signal, &programs_action, nullptr);
  if (was_sent) raise(signal);
}

void catch_faults() {
  const std::scoped_lock no_fork(fork_mutex());  // A fork has a handler of its own.
  struct sigaction ours {};
  struct sigaction before {};
  ours.sa_sigaction = on_fault;
  ours.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigaction(SIGSEGV, nullptr, &before);
  if (before.sa_sigaction != on_fault) sigaction(SIGSEGV, &ours, &programs_action);
}

bool blocks_faults(const std::filesystem::path& task) {
  std::ifstream status(task / "status");
  status.imbue(std::locale::classic());
  std::uint64_t blocked = 0;
  for (std::string word; status >> word && word != "SigBlk:";) continue;
  status >> std::hex >> blocked;
  return (blocked >> (SIGSEGV - 1) & 1) != 0;
}

/// The caller's number in /proc, which may belong to an outer PID namespace. 0 without /proc.
pid_t own_task() {
  std::error_code no_proc;
  const auto path = std::filesystem::read_symlink("/proc/thread-self", no_proc);
  return no_proc ? 0 : std::stoi(path.filename());
}

std::vector<std::filesystem::path> other_tasks() {
  std::error_code no_proc;
  std::vector<std::filesystem::path> tasks(
      std::filesystem::directory_iterator("/proc/self/task", no_proc), {});
  const std::string self = std::to_string(own_task());
  std::erase_if(tasks, [&](const auto& task) { return task.filename() == self; });
  return tasks;
}

/// The other threads that sleep on a futex in `pages`, each with that futex.
std::map<pid_t, void*> sleepers_on(const Segment& pages) {
  std::map<pid_t, void*> sleepers;
  for (const auto& task : other_tasks()) {
    std::ifstream call(task / "syscall");
    call.imbue(std::locale::classic());
    long number = -1;
    void* word = nullptr;
    call >> number >> word;
    if ((number == SYS_futex || number == SYS_restart_syscall) && pages.holds(word, 1)) {
      sleepers[std::stoi(task.filename())] = word;
    }
  }
  return sleepers;
}

bool replace_while_protected(const Segment& pages, const std::function<bool()>& replace) {
  ++phase;
  mprotect(pages.start, pages.bytes, PROT_READ);
  const bool replaced = replace();
  if (!replaced) mprotect(pages.start, pages.bytes, PROT_READ | PROT_WRITE);
  ++phase;
  return replaced;
}

bool hold_by_faults(const Segment& pages, const std::function<bool()>& replace) {
  // The kernel knows a shared futex by its mapping. So its sleepers move aside and are woken later.
  std::uint32_t aside = 0;
  for (const auto& [thread, word] : sleepers_on(pages)) {
    syscall(SYS_futex, word, FUTEX_REQUEUE, 0, INT_MAX, &aside, 0);
  }
  const std::scoped_lock no_fork(fork_mutex());
  const bool replaced = replace_while_protected(pages, replace);
  syscall(SYS_futex, &aside, FUTEX_WAKE, INT_MAX, nullptr, nullptr, 0);
  return replaced;
}

}  // namespace

OtherThreads::OtherThreads() : tasks_(other_tasks()) {}

bool OtherThreads::can_be_held() {
  if (own_task() == gettid()) {  // Both ways find them in /proc.
    if (can_trace_threads()) {
      stop_ = Stop::by_tracing;
    } else if (!tasks_.empty() && can_signal_threads()) {
      stop_ = Stop::by_signal;
    }
  }
  if (stop_ != Stop::none) return true;
  // ThreadSanitizer has one that blocks every signal, and that leaves the variables alone.
  const int harmless = dlsym(RTLD_DEFAULT, "__tsan_init") != nullptr ? 1 : 0;
  // A thread blocks all signals until it has first run, which on a busy machine takes a while.
  for (int tries = 0; tries < 200; ++tries) {
    if (std::ranges::count_if(tasks_, blocks_faults) <= harmless) return true;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return false;
}

bool OtherThreads::hold(const Segment& pages, const std::function<bool()>& replace) const {
  if (stop_ != Stop::by_tracing) catch_faults();
  if (stop_ == Stop::none) return hold_by_faults(pages, replace);
  bool replaced = false;
  with_threads_stopped(stop_, [&] {
    // A guard page must be readable. Writing stays allowed, since a sanitizer's state may lie here.
    if (stop_ == Stop::by_tracing) mprotect(pages.start, pages.bytes, PROT_READ | PROT_WRITE);
    replaced = stop_ == Stop::by_tracing ? replace() : replace_while_protected(pages, replace);
  });
  return replaced;
}

bool other_threads_are_idle() {
  if (parked_threads({own_task()})) return true;
  // An idle pool of OpenMP may spin for ever.
  constexpr int kSoftPause = 1;
  if (void* pause = dlsym(RTLD_DEFAULT, "omp_pause_resource_all"))
    reinterpret_cast<int (*)(int)>(pause)(kSoftPause);
  std::optional<std::string> before;
  for (int looks = 0; looks < 8; ++looks) {
    const std::optional<std::string> now = sleeping_threads({own_task()});
    if (std::exchange(before, now) == now && now) return true;
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  return false;
}

bool await_deadlock(const std::function<bool()>& go_on) {
  for (std::optional<std::string> before; go_on();) {
    std::this_thread::sleep_for(std::chrono::seconds(1));
    // The variables lie in shared memory, but no other process wakes a futex among them.
    std::set<pid_t> waiting = {own_task()};
    for (const Segment& pages : variable_pages()) {
      for (const auto& [thread, word] : sleepers_on(pages)) waiting.insert(thread);
    }
    const std::optional<std::string> now = parked_threads(waiting);
    if (std::exchange(before, now) == now && now) return true;
  }
  return false;
}

}  // namespace landfall::shmem
