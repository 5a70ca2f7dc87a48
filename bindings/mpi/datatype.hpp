#pragma once

#include <mpi.h>

#include <cstdint>

namespace landfall::mpi {

/// What the library needs to know of an MPI datatype.
struct Datatype {
  MPI_Datatype handle = MPI_BYTE;
  std::int64_t size = 1;    ///< The bytes of data in an element.
  std::int64_t extent = 1;  ///< From one element to the next.
  bool plain = true;        ///< Elements lie in memory exactly as they travel.
};

/// Throws a Failure for MPI_DATATYPE_NULL.
Datatype describe(MPI_Datatype handle);

}  // namespace landfall::mpi
