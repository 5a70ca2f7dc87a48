#pragma once

#include <mpi.h>

#include <stdexcept>
#include <string>

namespace landfall::mpi {

/// A failure that has a standard MPI error class, such as MPI_ERR_COUNT.
class Failure : public std::runtime_error {
 public:
  Failure(int error_class, const std::string& message)
      : std::runtime_error(message), error_class_(error_class) {}

  int error_class() const noexcept { return error_class_; }

 private:
  int error_class_;
};

/// Throws a Failure unless an MPI call succeeded.
void check(int status);

/// Gives the exception that is being handled to the communicator's error handler. Returns the
/// error code for `call` to return, whose MPI_Error_string is the exception's message.
int raise_current_exception(const char* call, MPI_Comm communicator) noexcept;

}  // namespace landfall::mpi
