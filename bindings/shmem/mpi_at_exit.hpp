#pragma once

namespace landfall::shmem {

/// If the program has started MPI, a later MPI_Finalize begins with `first`, which must return 0.
void at_mpi_finalize(int (*first)());
/// Any thread may ask. Open MPI says no before its MPI_Finalize waits for the other ranks.
bool is_mpi_running();
/// Whether MPI_Finalize is past its wait for the other ranks.
bool has_mpi_ended();

}  // namespace landfall::shmem
