#pragma once

#include <fmt/format.h>
#include <pthread.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "base/fd.hpp"
#include "base/mapping.hpp"
#include "base/scope_exit.hpp"
#include "base/watcher_thread.hpp"

namespace landfall {

/// Starts a thread that gets no signals: the program's are for the program's threads. Returns
/// once it has a watcher's name, without which it counts as the program's. Throws
/// Error(Code::startup).
template <class Work>
std::thread start_quiet_thread(Work work) {
  sigset_t all{};
  sigset_t before{};
  sigfillset(&all);
  // Blocked, these would kill without running any handler.
  for (const int fault : {SIGSEGV, SIGBUS}) sigdelset(&all, fault);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const ScopeExit unblocks([&] { pthread_sigmask(SIG_SETMASK, &before, nullptr); });
  try {
    std::atomic<bool> has_name = false;
    std::thread thread([&has_name, body = std::move(work)] {
      // Another thread would name it through /proc, which may be another PID namespace's.
      pthread_setname_np(pthread_self(), kWatcherThreadName);
      has_name = true;
      body();
    });
    while (!has_name) std::this_thread::yield();
    return thread;
  } catch (const std::system_error& error) {
    throw Error(Code::startup, fmt::format("cannot start a thread: {}{}{}", error.what(),
                                           limit_hint(error.code().value()), address_limit_hint()));
  }
}

}  // namespace landfall
