// The replacements of the six collectives.

#include "collectives.hpp"
#include "interpose.hpp"

namespace landfall::mpi {

#define LANDFALL_CARRY(name, reader)                                      \
  replace<#name>(static_cast<decltype(&P##name)>([](auto... arguments) {  \
    return reader(call_mpi<#name, decltype(arguments)...>, arguments...); \
  }))

#define LANDFALL_CARRY_ALL(suffix)                        \
  LANDFALL_CARRY(MPI_Alltoall##suffix, alltoall),         \
      LANDFALL_CARRY(MPI_Alltoallv##suffix, alltoallv),   \
      LANDFALL_CARRY(MPI_Allgather##suffix, allgather),   \
      LANDFALL_CARRY(MPI_Allgatherv##suffix, allgatherv), \
      LANDFALL_CARRY(MPI_Scatter##suffix, scatter), LANDFALL_CARRY(MPI_Scatterv##suffix, scatterv)

std::vector<Replacement> collective_calls() {
  return {
    LANDFALL_CARRY_ALL(),
#if MPI_VERSION >= 4
        // One rank's large-count call may meet another's ordinary one, so both must be carried.
        LANDFALL_CARRY_ALL(_c)
#endif
  };
}

}  // namespace landfall::mpi
