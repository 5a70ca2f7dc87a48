#pragma once

namespace landfall::shmem {

/// If the program has started MPI, a later MPI_Finalize calls `instead`, which must not return.
void divert_mpi_finalize(void (*instead)());

}  // namespace landfall::shmem
