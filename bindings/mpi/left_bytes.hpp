#pragma once

#include <mpi.h>

#include <cstdint>
#include <span>
#include <string_view>
#include <type_traits>

#include "loader/calls.hpp"

namespace landfall::mpi {

/// A handle is a pointer in one MPI, and an integer in another.
template <class Handle>
Handle to_handle(Register word) {
  if constexpr (std::is_pointer_v<Handle>) {
    return reinterpret_cast<Handle>(word);
  } else {
    return static_cast<Handle>(word);
  }
}

// What this rank has handed to a call that MPI has run without an error, for the report. `words`
// are its arguments.

std::uint64_t bytes_of_send(std::string_view name, std::span<const Register> words);
/// 0 on an inter-communicator, where some arguments may be anything.
std::uint64_t bytes_of_collective(std::string_view name, std::span<const Register> words,
                                  MPI_Comm communicator);

}  // namespace landfall::mpi
