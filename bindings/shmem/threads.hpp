// Keeps the program's other threads, such as MPI's, from losing a store while pages move.
#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "executable.hpp"
#include "stopped_threads.hpp"

namespace landfall::shmem {

/// They are stopped where that can be done. Elsewhere, as under a debugger, their stores wait in a
/// handler of SIGSEGV.
class OtherThreads {
 public:
  /// Call before joining. The job's own threads need no look.
  OtherThreads();

  /// False if they cannot be stopped and one blocks SIGSEGV, since a store would end the process.
  bool can_be_held();

  /// Runs `replace`, which maps writable pages over `pages`, and returns whether it could. It runs
  /// under fork_mutex(), and must take no lock and allocate nothing. Call it after can_be_held().
  bool hold(const Segment& pages, const std::function<bool()>& replace) const;

 private:
  std::vector<std::filesystem::path> tasks_;
  Stop stop_ = Stop::none;
};

/// Whether all other threads sleep for long, or soon do. Exit handlers and destructors then pull
/// nothing from under one.
bool other_threads_are_idle();

/// True once all other threads wait for each other, or false once `go_on` is.
bool await_deadlock(const std::function<bool()>& go_on);

}  // namespace landfall::shmem
