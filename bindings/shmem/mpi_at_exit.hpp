#pragma once

namespace landfall::shmem {

/// If the program has started MPI, a later MPI_Finalize begins with `first`, which must return 0.
void at_mpi_finalize(int (*first)());

}  // namespace landfall::shmem
