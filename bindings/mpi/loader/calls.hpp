// What liblandfall_mpi and the backend that it loads agree on.
#pragma once

#include <cstdint>

#include "landfall/export.h"

/// MPIs differ in their handles, but every parameter is an integer or a pointer, and so travels in
/// one of these.
using Register = std::uintptr_t;

/// The backend's only export: its replacement for MPI's function `name`, or null to leave that to
/// MPI. `mpi` is the loader's handle of the program's MPI library.
extern "C" LANDFALL_API void* landfall_mpi_replacement(const char* name, void* mpi);

// The functions that a backend may replace, each with its number of parameters.
// clang-format off

#define LANDFALL_MPI_MANAGING_CALLS(X)                                                             \
  X(MPI_Init, 2) X(MPI_Init_thread, 4) X(MPI_Finalize, 0) X(MPI_Comm_create, 3) X(MPI_Comm_dup, 2) \
  X(MPI_Comm_dup_with_info, 3) X(MPI_Comm_idup, 3) X(MPI_Comm_idup_with_info, 4)                   \
  X(MPI_Comm_create_group, 4) X(MPI_Comm_create_from_group, 5) X(MPI_Comm_split, 4)                \
  X(MPI_Comm_split_type, 5) X(MPI_Intercomm_merge, 3) X(MPI_Cart_create, 6) X(MPI_Cart_sub, 3)     \
  X(MPI_Graph_create, 6) X(MPI_Dist_graph_create, 9) X(MPI_Dist_graph_create_adjacent, 10)         \
  X(MPI_Comm_free, 1) X(MPI_Comm_disconnect, 1) X(MPI_Start, 1) X(MPI_Startall, 2) X(MPI_Wait, 2)  \
  X(MPI_Waitall, 3) X(MPI_Waitany, 4) X(MPI_Waitsome, 5) X(MPI_Test, 3) X(MPI_Testall, 4)          \
  X(MPI_Testany, 5) X(MPI_Testsome, 5) X(MPI_Request_get_status, 3)                                \
  X(MPI_Request_get_status_all, 4) X(MPI_Request_get_status_any, 5)                                \
  X(MPI_Request_get_status_some, 5) X(MPI_Request_free, 1) X(MPI_Cancel, 1) X(MPI_Win_free, 1) \
  X(MPI_Session_init, 3) X(MPI_Comm_set_errhandler, 2) X(MPI_Errhandler_set, 2) X(MPI_File_open, 5)

/// Blocking, non-blocking and persistent, for both kinds of count. Open MPI 4 has MPIX_ names.
#define LANDFALL_MPI_FORMS(X, Name, name, words, words_1, words_2)                                 \
  X(MPI_##Name, words) X(MPI_I##name, words_1) X(MPI_##Name##_init, words_2)                       \
  X(MPI_##Name##_c, words) X(MPI_I##name##_c, words_1) X(MPI_##Name##_init_c, words_2)             \
  X(MPIX_##Name##_init, words_2)

#define LANDFALL_MPI_CARRIED_CALLS(X)                                                              \
  LANDFALL_MPI_FORMS(X, Alltoall, alltoall, 7, 8, 9)                                               \
  LANDFALL_MPI_FORMS(X, Alltoallv, alltoallv, 9, 10, 11)                                           \
  LANDFALL_MPI_FORMS(X, Alltoallw, alltoallw, 9, 10, 11)                                           \
  LANDFALL_MPI_FORMS(X, Allgather, allgather, 7, 8, 9)                                             \
  LANDFALL_MPI_FORMS(X, Allgatherv, allgatherv, 8, 9, 10)                                          \
  LANDFALL_MPI_FORMS(X, Scatter, scatter, 8, 9, 10)                                                \
  LANDFALL_MPI_FORMS(X, Scatterv, scatterv, 9, 10, 11)                                             \
  LANDFALL_MPI_FORMS(X, Gather, gather, 8, 9, 10)                                                  \
  LANDFALL_MPI_FORMS(X, Gatherv, gatherv, 9, 10, 11)

/// MPI runs these. They block, and their last parameter is the communicator.
#define LANDFALL_MPI_OTHER_COLLECTIVES(X)                                                          \
  X(MPI_Barrier, 1) X(MPI_Bcast, 5) X(MPI_Reduce, 7) X(MPI_Allreduce, 6) X(MPI_Reduce_scatter, 6)  \
  X(MPI_Reduce_scatter_block, 6) X(MPI_Scan, 6) X(MPI_Exscan, 6) X(MPI_Neighbor_allgather, 7)      \
  X(MPI_Neighbor_allgatherv, 8) X(MPI_Neighbor_alltoall, 7) X(MPI_Neighbor_alltoallv, 9)           \
  X(MPI_Neighbor_alltoallw, 9)

/// The same, but a request follows the communicator.
#define LANDFALL_MPI_OTHER_STARTED_COLLECTIVES(X)                                                  \
  X(MPI_Ibarrier, 2) X(MPI_Ibcast, 6) X(MPI_Ireduce, 8) X(MPI_Iallreduce, 7)                       \
  X(MPI_Ireduce_scatter, 7) X(MPI_Ireduce_scatter_block, 7) X(MPI_Iscan, 7) X(MPI_Iexscan, 7)      \
  X(MPI_Ineighbor_allgather, 8) X(MPI_Ineighbor_allgatherv, 9) X(MPI_Ineighbor_alltoall, 8)        \
  X(MPI_Ineighbor_alltoallv, 10) X(MPI_Ineighbor_alltoallw, 10)

#define LANDFALL_MPI_SENDS(X)                                                                      \
  X(MPI_Send, 6) X(MPI_Ssend, 6) X(MPI_Sendrecv, 12) X(MPI_Sendrecv_replace, 9)

#define LANDFALL_MPI_STARTED_SENDS(X)                                                              \
  X(MPI_Isend, 7) X(MPI_Issend, 7) X(MPI_Ibsend, 7) X(MPI_Irsend, 7) X(MPI_Isend_c, 7)             \
  X(MPI_Issend_c, 7) X(MPI_Isendrecv, 12)

/// The other calls after which MPI has work until a request completes.
#define LANDFALL_MPI_OTHER_STARTS(X)                                                               \
  X(MPI_Irecv, 7) X(MPI_Irecv_c, 7) X(MPI_Imrecv, 5) X(MPI_Rput, 9) X(MPI_Rget, 9)                 \
  X(MPI_Raccumulate, 10)

/// MPI may have work until the window is freed.
#define LANDFALL_MPI_WINDOW_MAKERS(X)                                                              \
  X(MPI_Win_create, 6) X(MPI_Win_allocate, 6) X(MPI_Win_allocate_shared, 6)                        \
  X(MPI_Win_create_dynamic, 3) X(MPI_Win_create_c, 6) X(MPI_Win_allocate_c, 6)                     \
  X(MPI_Win_allocate_shared_c, 6)

#define LANDFALL_MPI_OBSERVED_CALLS(X)                                                             \
  LANDFALL_MPI_OTHER_COLLECTIVES(X) LANDFALL_MPI_OTHER_STARTED_COLLECTIVES(X)                      \
  LANDFALL_MPI_SENDS(X) LANDFALL_MPI_STARTED_SENDS(X) LANDFALL_MPI_OTHER_STARTS(X)                 \
  LANDFALL_MPI_WINDOW_MAKERS(X)

#define LANDFALL_MPI_CALLS(X)                                                                      \
  LANDFALL_MPI_MANAGING_CALLS(X) LANDFALL_MPI_CARRIED_CALLS(X) LANDFALL_MPI_OBSERVED_CALLS(X)

// clang-format on
