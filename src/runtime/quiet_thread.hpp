#pragma once

#include <fmt/format.h>
#include <pthread.h>

#include <csignal>
#include <thread>

#include "base/fd.hpp"
#include "base/mapping.hpp"
#include "base/scope_exit.hpp"

namespace landfall {

/// Starts a thread that gets no signals: the program's are for the program's threads. Throws
/// Error(Code::startup).
template <class Work>
std::thread start_quiet_thread(Work work) {
  sigset_t all{};
  sigset_t before{};
  sigfillset(&all);
  sigdelset(&all, SIGSEGV);  // Blocked, it would kill without running any handler.
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const ScopeExit unblocks([&] { pthread_sigmask(SIG_SETMASK, &before, nullptr); });
  try {
    return std::thread(std::move(work));
  } catch (const std::system_error& error) {
    throw Error(Code::startup, fmt::format("cannot start a thread: {}{}{}", error.what(),
                                           limit_hint(error.code().value()), address_limit_hint()));
  }
}

}  // namespace landfall
