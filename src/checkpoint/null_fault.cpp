#include "checkpoint/null_fault.hpp"

#include <unistd.h>

#include <atomic>
#include <csetjmp>
#include <csignal>
#include <cstdint>
#include <mutex>

#include "base/scope_exit.hpp"

namespace landfall {
namespace {

std::mutex one_at_a_time;
std::atomic<pid_t> calling_thread = 0;
sigjmp_buf after_call;
struct sigaction programs_action;

void on_fault(int signal, siginfo_t* fault, void* context) {
  constexpr std::uintptr_t kFirstPage = 4096;
  const bool was_sent = fault->si_code <= 0;
  if (::gettid() == calling_thread && fault->si_code == SEGV_MAPERR &&
      reinterpret_cast<std::uintptr_t>(fault->si_addr) < kFirstPage) {
    ::siglongjmp(after_call, 1);
  }
  if (programs_action.sa_handler == SIG_DFL || programs_action.sa_handler == SIG_IGN) {
    if (was_sent && programs_action.sa_handler == SIG_IGN) return;
    ::sigaction(signal, &programs_action, nullptr);  // A true fault then comes again.
    if (was_sent) ::raise(signal);
  } else if ((programs_action.sa_flags & SA_SIGINFO) != 0) {
    programs_action.sa_sigaction(signal, fault, context);
  } else {
    programs_action.sa_handler(signal);
  }
}

}  // namespace

bool faults_on_null(const std::function<void()>& call) {
  const std::scoped_lock lock(one_at_a_time);
  ::sigaction(SIGSEGV, nullptr, &programs_action);
  struct sigaction own = programs_action;
  own.sa_sigaction = on_fault;
  own.sa_flags |= SA_SIGINFO;
  ::sigaction(SIGSEGV, &own, nullptr);
  sigset_t faults;
  sigset_t mask;
  ::sigemptyset(&faults);
  ::sigaddset(&faults, SIGSEGV);
  ::pthread_sigmask(SIG_UNBLOCK, &faults, &mask);
  calling_thread = ::gettid();
  const ScopeExit restores([&] {
    calling_thread = 0;
    ::pthread_sigmask(SIG_SETMASK, &mask, nullptr);
    struct sigaction now {};
    ::sigaction(SIGSEGV, nullptr, &now);
    // A handler that another thread has set meanwhile stays.
    if (now.sa_sigaction == on_fault) ::sigaction(SIGSEGV, &programs_action, nullptr);
  });
  if (sigsetjmp(after_call, 0) != 0) return true;
  call();
  return false;
}

}  // namespace landfall
