#pragma once

namespace landfall::mpi {

/// Ends the process with a message if it holds two MPI libraries: the program's, and another that
/// this library was built for. Handles of one would crash the other.
void require_one_mpi();

}  // namespace landfall::mpi
