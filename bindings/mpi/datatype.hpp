#pragma once

#include <mpi.h>

#include <cstdint>
#include <memory>
#include <optional>

#include "grid.hpp"

namespace landfall::mpi {

/// What the library needs to know of an MPI datatype.
struct Datatype {
  /// Whether `count` elements lie in memory exactly as they travel.
  bool is_plain(std::int64_t count) const { return dense && (count <= 1 || extent == size); }

  MPI_Datatype handle = MPI_BYTE;
  std::int64_t size = 1;        ///< The bytes of data in an element.
  std::int64_t extent = 1;      ///< From one element to the next.
  std::int64_t first_byte = 0;  ///< From an element's address to its data.
  std::int64_t reach = 1;       ///< From there to the end of its data.
  bool dense = true;            ///< An element's data has no gaps, and is in order.
};

/// Throws a Failure for MPI_DATATYPE_NULL.
Datatype describe(MPI_Datatype handle);

/// Where the data of `count` elements lies, if that is regular. There must be some.
std::optional<Grid> grid_of(const Datatype& type, std::int64_t count);

/// Makes `type` valid for as long as the result lives, even if the program frees its own handle.
std::shared_ptr<void> keep(Datatype& type);

}  // namespace landfall::mpi
