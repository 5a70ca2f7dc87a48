// The exported names of the six collectives.

#include "collectives.hpp"
#include "interpose.hpp"

// NOLINTBEGIN(bugprone-macro-parentheses, readability-inconsistent-declaration-parameter-name)

#define LANDFALL_CARRY(name, reader, parameters, ...)                  \
  extern "C" LANDFALL_API int P##name parameters {                     \
    return landfall::mpi::reader(LANDFALL_NEXT(P##name), __VA_ARGS__); \
  }                                                                    \
  LANDFALL_ALSO_AS(name)

#define LANDFALL_CARRY_ALL(suffix, Count, Offset)                                                  \
  LANDFALL_CARRY(MPI_Alltoall##suffix, alltoall,                                                   \
                 (const void* send, Count send_count, MPI_Datatype send_type, void* receive,       \
                  Count count, MPI_Datatype type, MPI_Comm comm),                                  \
                 send, send_count, send_type, receive, count, type, comm);                         \
  LANDFALL_CARRY(MPI_Alltoallv##suffix, alltoallv,                                                 \
                 (const void* send, const Count* send_counts, const Offset* send_offsets,          \
                  MPI_Datatype send_type, void* receive, const Count* counts,                      \
                  const Offset* offsets, MPI_Datatype type, MPI_Comm comm),                        \
                 send, send_counts, send_offsets, send_type, receive, counts, offsets, type,       \
                 comm);                                                                            \
  LANDFALL_CARRY(MPI_Allgather##suffix, allgather,                                                 \
                 (const void* send, Count send_count, MPI_Datatype send_type, void* receive,       \
                  Count count, MPI_Datatype type, MPI_Comm comm),                                  \
                 send, send_count, send_type, receive, count, type, comm);                         \
  LANDFALL_CARRY(MPI_Allgatherv##suffix, allgatherv,                                               \
                 (const void* send, Count send_count, MPI_Datatype send_type, void* receive,       \
                  const Count* counts, const Offset* offsets, MPI_Datatype type, MPI_Comm comm),   \
                 send, send_count, send_type, receive, counts, offsets, type, comm);               \
  LANDFALL_CARRY(MPI_Scatter##suffix, scatter,                                                     \
                 (const void* send, Count send_count, MPI_Datatype send_type, void* receive,       \
                  Count count, MPI_Datatype type, int root, MPI_Comm comm),                        \
                 send, send_count, send_type, receive, count, type, root, comm);                   \
  LANDFALL_CARRY(MPI_Scatterv##suffix, scatterv,                                                   \
                 (const void* send, const Count* send_counts, const Offset* send_offsets,          \
                  MPI_Datatype send_type, void* receive, Count count, MPI_Datatype type, int root, \
                  MPI_Comm comm),                                                                  \
                 send, send_counts, send_offsets, send_type, receive, count, type, root, comm)

LANDFALL_CARRY_ALL(, int, int);

// One rank's large-count call may meet another's ordinary one, so both must be carried.
#if MPI_VERSION >= 4
LANDFALL_CARRY_ALL(_c, MPI_Count, MPI_Aint);
#endif

// NOLINTEND(bugprone-macro-parentheses, readability-inconsistent-declaration-parameter-name)
