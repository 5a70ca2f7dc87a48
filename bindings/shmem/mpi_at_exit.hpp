#pragma once

namespace landfall::shmem {

/// If the program has started MPI, a later MPI_Finalize begins with `first`, which must return 0.
void at_mpi_finalize(int (*first)());
/// Any thread may ask. Open MPI says yes before it waits for the other ranks.
bool has_mpi_finalized();

}  // namespace landfall::shmem
