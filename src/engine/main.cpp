#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "base/descriptor_limit.hpp"
#include "base/engine_exit.hpp"
#include "base/fd.hpp"
#include "base/log.hpp"
#include "base/mapping.hpp"
#include "base/version.hpp"
#include "engine/engine.hpp"

namespace {

/// Launchers signal a rank's whole process group. The engine lives as long as its ranks, which may
/// handle any signal, so only its own faults end it. It does stop and continue with them.
void ignore_signals_meant_for_ranks() {
  constexpr std::array kKept = {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTSTP, SIGTTIN, SIGTTOU};
  for (int signal = 1; signal <= SIGRTMAX; ++signal) {
    if (std::ranges::count(kKept, signal) == 0) std::signal(signal, SIG_IGN);
  }
}

/// For an exception on a lane, such as a lack of memory. The ranks then learn of the engine's loss.
[[noreturn]] void die() {
  try {
    if (const std::exception_ptr thrown = std::current_exception()) std::rethrow_exception(thrown);
  } catch (const std::bad_alloc&) {
    landfall::log_line("engine: out of memory{}", landfall::address_limit_hint());
  } catch (const std::exception& error) {
    landfall::log_line("engine: {}", error.what());
  }
  std::abort();
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2 || std::string_view(argv[1]) != landfall::own_version()) {
    fmt::print(stderr,
               "landfall-engine {} is started by the library of the same version, not by hand\n",
               landfall::own_version());
    return landfall::kEngineOfOtherVersion;
  }
  ignore_signals_meant_for_ranks();
  std::set_terminate(die);
  landfall::raise_descriptor_limit();

  try {
    // An arena for each thread would take 64 MiB of what the limit allows.
    if (landfall::soft_limit(RLIMIT_AS) != RLIM_INFINITY) mallopt(M_ARENA_MAX, 1);
    // As the rank's child it would confuse a program that waits for its own.
    if (landfall::checked(fork(), "start the engine") != 0) _exit(0);
    return landfall::run_engine() ? 0 : landfall::kEngineSawFailure;
  } catch (const std::system_error& error) {
    landfall::log_line("engine: {}{}", error.what(), landfall::limit_hint(error.code().value()));
    return 1;
  } catch (const std::exception& error) {
    landfall::log_line("engine: {}", error.what());
    return 1;
  }
}
