#include "threads.hpp"

#include <dlfcn.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <fstream>
#include <string>
#include <thread>
#include <utility>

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
  struct sigaction ours {};
  struct sigaction before {};
  ours.sa_sigaction = on_fault;
  ours.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigaction(SIGSEGV, nullptr, &before);
  if (before.sa_sigaction != on_fault) sigaction(SIGSEGV, &ours, &programs_action);
}

bool blocks_faults(const std::filesystem::path& task) {
  std::ifstream status(task / "status");
  std::uint64_t blocked = 0;
  for (std::string word; status >> word && word != "SigBlk:";) continue;
  status >> std::hex >> blocked;
  return (blocked >> (SIGSEGV - 1) & 1) != 0;
}

}  // namespace

OtherThreads::OtherThreads() : tasks_(std::filesystem::directory_iterator("/proc/self/task"), {}) {
  const auto self = std::filesystem::read_symlink("/proc/thread-self").filename();
  std::erase_if(tasks_, [&](const auto& task) { return task.filename() == self; });
}

bool OtherThreads::can_be_held() const {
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
  if (tasks_.empty()) return replace();
  catch_faults();
  ++phase;
  mprotect(pages.start, pages.bytes, PROT_READ);
  const bool replaced = replace();
  if (!replaced) mprotect(pages.start, pages.bytes, PROT_READ | PROT_WRITE);
  ++phase;
  return replaced;
}

}  // namespace landfall::shmem
