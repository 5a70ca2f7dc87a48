// Stops a process's other threads, as a debugger would. Unlike a handled signal, that cannot be
// blocked, and it cuts no sleep short. A thread that sleeps on a futex looks its address up anew.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): glibc's name.
extern "C" int __clone(int (*run)(void*), void* stack, int flags, void* argument, ...);

namespace landfall::shmem {

enum class Stop : std::uint8_t {
  none,
  by_tracing,
  by_signal,  ///< Anybody's SIGCONT ends it early.
};

/// False if this process may not be traced, or is traced already.
bool can_trace_threads();
/// Its last answer, or false before the first.
bool could_trace_threads();
/// False if a debugger would take SIGSTOP for the program's, or the process is immune to it.
bool can_signal_threads();

/// Runs `work` while no other thread runs or forks, so it must take no lock and allocate nothing.
/// The caller of any of these blocks all signals.
void with_threads_stopped(Stop way, const std::function<void()>& work);

/// For a process that shares the memory of `process`, and has stopped its thread `caller`. Stops
/// the others until this process exits, and returns whether it could within a second.
bool stop_threads_beside(pid_t process, pid_t caller);

}  // namespace landfall::shmem
