// Stops a process's other threads, as a debugger would. Unlike a signal, that cannot be blocked,
// and it cuts no sleep short. A thread that sleeps on a futex looks its address up anew.
#pragma once

#include <functional>

namespace landfall::shmem {

/// False if this process may not be traced, or is traced already.
bool can_stop_threads();

/// Runs `work` while no other thread runs, so it must take no lock and allocate nothing. The caller
/// blocks all signals.
void with_threads_stopped(const std::function<void()>& work);

}  // namespace landfall::shmem
