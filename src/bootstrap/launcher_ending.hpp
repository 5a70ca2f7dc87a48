#pragma once

#include <functional>

#include "base/time.hpp"
#include "bootstrap/fields.hpp"

// What `landfall run` and its ranks tell each other about the end of a run.

namespace landfall {

/// Fields: kind, rank, a RunEnd, 1 under LANDFALL_RERUN or else 0. All ranks of a Job have called
/// leave, and agree on that end.
inline constexpr const char* kJobEndsRequest = "job ends";
/// Fields: kind, rank. It casts its last vote, after which the others may leave without it.
inline constexpr const char* kLastVoteRequest = "last vote";
/// Fields: kind, rank. A socket is attached, for a packet if the run has a restart left.
inline constexpr const char* kMayRestartRequest = "may restart";
/// Fields: kind, rank, an encoded FinishedMark.
inline constexpr const char* kMarksRequest = "marks";
/// Fields: kind, rank. Another Job uses the disk, so the marks so far stay whatever happens. A
/// socket is attached, for those that the rank is to confirm.
inline constexpr const char* kKeepsMarksRequest = "keeps marks";
/// Fields: kind, rank. The sender has called leave, and is at the end of exit(0).
inline constexpr const char* kExitsWellRequest = "exits well";
/// Fields: kind, rank. A socket is attached, for 1 if the rank's last program has finished, 0 if
/// it has not, or ? if the launcher has not heard of it.
inline constexpr const char* kHasFinishedRequest = "has finished";
/// Fields: kind, rank, the error that has ended a Job with a Bootstrap of the program's own.
inline constexpr const char* kOwnReportRequest = "own report";
/// Fields: kind, rank. It is at the end of MPI_Finalize. landfall-pmi sends this too.
inline constexpr const char* kMpiFinalizeRequest = "mpi finalize";
/// Fields: kind, rank. As in detail::promise_own_ending.
inline constexpr const char* kEndsItselfRequest = "ends itself";

/// Puts the kind and this rank before the arguments.
std::string pack_request(const char* kind, Fields arguments);
/// Does nothing unless this process is a rank of `landfall run`.
void tell_launcher(const char* kind, Fields arguments = {});
/// The same for a request with a socket. Gives what comes on that within `patience`. `check` is
/// called during the wait, and may throw.
Fields ask_launcher(const char* kind, Duration patience, const std::function<void()>& check = {});

/// Whether `landfall run` has given this machine's ranks a signal to end.
bool launcher_has_told_to_end();

/// For a rank's script. Throws Error unless `landfall run` has started it, and answers.
bool has_last_program_finished();

}  // namespace landfall
