#pragma once

#include <cstdint>
#include <optional>

#include "base/time.hpp"
#include "bootstrap/fields.hpp"

// What `landfall run` and its ranks tell each other about the end of a run.

namespace landfall {

/// A hash of what `landfall run` was told to run.
inline constexpr const char* kLineVariable = "LANDFALL_LINE";

/// Fields: kind, rank, a RunEnd. All ranks of a Job have called leave, and agree on that end. If it
/// has checkpoints or has stopped, its folder, name and id follow.
inline constexpr const char* kJobEndsRequest = "job ends";
/// Fields: kind, rank, a reason. From a writer: the checkpoints in memory may lack their output. A
/// socket is attached, which the launcher closes.
inline constexpr const char* kLostOutputRequest = "lost output";
/// Fields: kind, rank. It casts its last vote, after which the others may leave without it.
inline constexpr const char* kLastVoteRequest = "last vote";
/// Fields: kind, rank. A socket is attached, for a packet if the run has a restart left.
inline constexpr const char* kMayRestartRequest = "may restart";
/// Fields: kind, rank. The sender has called leave, and is at the end of exit(0).
inline constexpr const char* kExitsWellRequest = "exits well";
/// Fields: kind, rank. A socket is attached, for 1 if the rank's last program has finished, 0 if
/// it has not, or ? if the launcher has not heard of it. After 1 comes a packet for
/// each of its jobs on disk, with the folder, name and id.
inline constexpr const char* kHasFinishedRequest = "has finished";
/// Fields: kind, rank, the error that has ended a Job with a Bootstrap of the program's own.
inline constexpr const char* kOwnReportRequest = "own report";
/// Fields: kind, rank. It has destroyed a Job that had failed, and so could not leave.
inline constexpr const char* kFailedJobRequest = "failed job";
/// Fields: kind, rank. It is at the end of MPI_Finalize. landfall-pmi sends this too.
inline constexpr const char* kMpiFinalizeRequest = "mpi finalize";
/// Fields: kind, rank. As in detail::promise_own_ending.
inline constexpr const char* kEndsItselfRequest = "ends itself";

/// Puts the kind and this rank before the arguments.
std::string pack_request(const char* kind, Fields arguments);
/// Does nothing unless this process is a rank of `landfall run`.
void tell_launcher(const char* kind, Fields arguments = {});
/// The same for a request with a socket. Gives what comes on that within `patience`.
Fields ask_launcher(const char* kind, Duration patience);
/// The same for a process that has been given the ranks' socket.
Fields ask_on_link(int socket, const std::string& request, Duration patience);

/// Whether `landfall run` has given this machine's ranks a signal to end.
bool launcher_has_told_to_end();

/// As in kLineVariable, or 0.
std::uint64_t own_line();

/// For a rank's script. Gives its packed jobs if the last program has finished. Throws Error unless
/// `landfall run` has started it, and answers.
std::optional<Fields> ask_about_last_program();

}  // namespace landfall
