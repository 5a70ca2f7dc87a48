// No fork handler runs at the very moment of the fork. So a process that shares the caller's memory
// follows its system calls up to that one, as a debugger would.
#pragma once

namespace landfall::shmem {

/// Each runs while the forking thread is stopped, and must take no lock and allocate nothing.
struct AtTheFork {
  bool (*before)();  ///< Returns whether `after` must follow.
  void (*after)();   ///< In the parent's memory only.
};

/// For a thread that is about to fork, and holds fork_mutex(). Nothing runs if it cannot be traced.
void trace_fork(const AtTheFork& work);
/// Follows in the parent, also if the fork has failed.
void end_tracing_fork();
/// Follows in the child.
void forget_fork_tracer();

}  // namespace landfall::shmem
