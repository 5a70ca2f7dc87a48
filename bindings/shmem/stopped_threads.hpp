// Stops a process's other threads, as a debugger would. Unlike a handled signal, that cannot be
// blocked, and it cuts no sleep short. A thread that sleeps on a futex looks its address up anew.
#pragma once

#include <cstdint>
#include <functional>

namespace landfall::shmem {

enum class Stop : std::uint8_t {
  none,
  by_tracing,
  by_signal,  ///< Anybody's SIGCONT ends it early.
};

/// False if this process may not be traced, or is traced already.
bool can_trace_threads();
/// False if a debugger would take SIGSTOP for the program's, or the process is immune to it.
bool can_signal_threads();

/// Runs `work` while no other thread runs or forks, so it must take no lock and allocate nothing.
/// The caller of any of these blocks all signals.
void with_threads_stopped(Stop way, const std::function<void()>& work);

}  // namespace landfall::shmem
