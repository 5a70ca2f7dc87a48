#pragma once

namespace landfall::mpi {

/// This library exports the calls of every MPI, but programs ask by weak symbols or dlsym which
/// ones theirs has. Once an MPI is loaded, this withdraws the others: later lookups pass over them,
/// and references that are bound already get what they would have got without this library.
void withdraw_calls_that_mpi_lacks();

}  // namespace landfall::mpi
