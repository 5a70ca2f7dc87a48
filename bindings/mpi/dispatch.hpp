#pragma once

#include <mpi.h>

#include <cstdint>
#include <functional>

#include "call.hpp"

namespace landfall::mpi {

enum class Form : std::uint8_t { blocking, non_blocking, persistent };

/// Which MPI function the program has called.
struct Function {
  std::size_t index;  ///< In kCalls.
  Form form;
};

/// Carries the call that `read` describes, or runs `leave_to_mpi` on all ranks of the communicator.
/// Returns the MPI status, after giving any failure to the error handler.
int dispatch(Function function, MPI_Comm communicator, MPI_Request* request,
             const std::function<Call(Member)>& read, const std::function<int()>& leave_to_mpi);

}  // namespace landfall::mpi
