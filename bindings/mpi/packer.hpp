#pragma once

#include <mpi.h>

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <span>

#include "datatype.hpp"

namespace landfall::mpi {

/// Converts between elements of a derived type and their bytes, at any size. `address` is that of
/// the first element, and 0 for MPI_BOTTOM.
class Packer {
 public:
  /// `communicator` is the library's own, and returns its errors.
  explicit Packer(MPI_Comm communicator) : communicator_(communicator) {}

  /// Throws a Failure if MPI would refuse to convert `type`, as one that is not committed.
  void check_usable(const Datatype& type);
  void pack(std::uintptr_t address, const Datatype& type, std::span<std::byte> packed);
  /// The last element may be incomplete.
  void unpack(std::span<const std::byte> packed, std::uintptr_t address, const Datatype& type);

 private:
  void send_to_self(const void* from, int count, MPI_Datatype type, void* into, int room,
                    MPI_Datatype room_type);

  MPI_Comm communicator_;
  std::mutex sending_;
};

}  // namespace landfall::mpi
