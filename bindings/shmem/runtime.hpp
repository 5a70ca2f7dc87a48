// This PE's membership in the job, and every way in which it can end.
#pragma once

#include <cstddef>
#include <exception>

#include "landfall/landfall.hpp"
#include "refuse.hpp"

namespace landfall::shmem {

/// Collective. Destroys the job before, if there was one.
void join(const HeapRequest& heap);
/// From now on, a failure of the job ends this PE even between calls.
void start_watcher();
/// Collective.
void leave();
[[noreturn]] void exit_everywhere(int status);
/// Never returns once another thread has begun to end this PE.
void park_if_another_thread_exits();

/// Between join() and leave().
bool is_initialized() noexcept;
/// As is_initialized(), but false in a forked child, and once this PE is on its way out.
bool is_member();
/// Whether this thread runs exit handlers after the job has ended. What they release can stay.
bool is_exiting();

/// Throws outside shmem_init and shmem_finalize.
Job& job();

/// Prints the cause, ends the job for every PE, and exits. OpenSHMEM has no way to return an error.
[[noreturn]] void stop(const char* call, const std::exception& cause) noexcept;

/// The body of every exported call runs in this.
template <class Body>
auto guarded(const char* call, const Body& body) noexcept {
  try {
    return body();
  } catch (const std::exception& cause) {
    stop(call, cause);
  }
}

}  // namespace landfall::shmem
