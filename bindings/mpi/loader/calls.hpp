// What liblandfall_mpi and the backend that it loads agree on.
#pragma once

#include "landfall/export.h"

/// The backend's only export: its replacement for MPI's function `name`, or null to leave that to
/// MPI. `mpi` is the loader's handle of the program's MPI library.
extern "C" LANDFALL_API void* landfall_mpi_replacement(const char* name, void* mpi);

/// Every function that a backend may replace, with its number of parameters.
// clang-format off
#define LANDFALL_MPI_CALLS(X)                                                                      \
  X(MPI_Init, 2) X(MPI_Init_thread, 4) X(MPI_Finalize, 0)                                          \
                                                                                                   \
  X(MPI_Comm_dup, 2) X(MPI_Comm_dup_with_info, 3) X(MPI_Comm_idup, 3)                              \
  X(MPI_Comm_idup_with_info, 4)                                                                    \
  X(MPI_Comm_create, 3) X(MPI_Comm_create_group, 4) X(MPI_Comm_create_from_group, 5)               \
  X(MPI_Comm_split, 4) X(MPI_Comm_split_type, 5) X(MPI_Intercomm_merge, 3) X(MPI_Cart_create, 6)   \
  X(MPI_Cart_sub, 3) X(MPI_Graph_create, 6) X(MPI_Dist_graph_create, 9)                            \
  X(MPI_Dist_graph_create_adjacent, 10) X(MPI_Comm_free, 1) X(MPI_Comm_disconnect, 1)              \
                                                                                                   \
  X(MPI_Alltoall, 7) X(MPI_Alltoallv, 9) X(MPI_Allgather, 7) X(MPI_Allgatherv, 8)                  \
  X(MPI_Scatter, 8) X(MPI_Scatterv, 9) X(MPI_Alltoall_c, 7) X(MPI_Alltoallv_c, 9)                  \
  X(MPI_Allgather_c, 7) X(MPI_Allgatherv_c, 8) X(MPI_Scatter_c, 8) X(MPI_Scatterv_c, 9)
// clang-format on
