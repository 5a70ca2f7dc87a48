#pragma once

#include "bootstrap/launcher_ending.hpp"

// What a launcher and its landfall-pmi agree on.

namespace landfall {

inline constexpr const char* kPmixServerName = "landfall-pmi";
inline constexpr const char* kMpiFolderVariable = "PMIX_SERVER_TMPDIR";

// These go to the launcher on the ranks' socket. The fields of each begin with its kind and a rank.

/// The rank has called MPI_Init.
inline constexpr const char* kMpiInitRequest = "mpi init";
/// The rank has called MPI_Abort. The exit status that it asks for follows.
inline constexpr const char* kMpiAbortRequest = "mpi abort";
/// All ranks of this launcher wait for all others. A file with their data is attached, and the
/// AnswerBoard gets that of all launchers, joined end to end.
inline constexpr const char* kMpiFenceRequest = "mpi fence";

}  // namespace landfall
