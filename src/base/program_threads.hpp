#pragma once

#include <sys/types.h>

#include <optional>
#include <set>
#include <string>

// Whether the program's threads can still do anything, from what Linux shows in /proc. A thread
// that is in doubt can.

namespace landfall {

/// Empty if a thread outside `waiting` runs, or may wake without another. Otherwise a text that
/// stays the same for as long as none of them runs.
std::optional<std::string> parked_threads(const std::set<pid_t>& waiting);

/// The same, but also empty if a thread seems to await an answer of PMIx, as in MPI_Comm_accept.
std::optional<std::string> stuck_threads(const std::set<pid_t>& waiting);

/// Whether the caller is the program's only thread, beside those of this library and of MPI.
/// Empty without /proc.
std::optional<bool> is_only_program_thread();

/// Whether this thread is within a call of MPI, as in an error handler.
bool is_called_by_mpi();

/// Whether only the threads of libraries keep the process from exiting.
bool all_program_threads_have_ended();

}  // namespace landfall
