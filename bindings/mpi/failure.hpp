#pragma once

#include <mpi.h>

#include <stdexcept>
#include <string>

#include "landfall/job.hpp"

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

/// A failure that every member of a call comes to.
class Disagreement : public Failure {
 public:
  using Failure::Failure;
};

/// Throws a Failure unless an MPI call succeeded.
void check(int status);

/// Whether the handler is one of MPI's that end the process.
bool errors_are_fatal(MPI_Comm communicator);

/// The code for `call` to return on `error`, whose MPI_Error_string is the error's message.
int code_for(const char* call, MPI_Comm communicator, const std::exception& error);

/// Runs `body`, and gives its exception to the communicator's error handler, which may itself throw
/// or jump. Returns the code.
template <class Body>
int status_of(const char* call, MPI_Comm communicator, Body body) {
  int code = MPI_SUCCESS;
  try {
    body();
    return code;
  } catch (const std::exception& error) {
    code = code_for(call, communicator, error);
  }
  PMPI_Comm_call_errhandler(communicator, code);
  return code;
}

/// Call while handling `error`, in a call that other members go on with. Rethrows an error that
/// they get too. Any other ends the job, since they would wait for this rank.
[[noreturn]] void fail_on_all(Job& job, const std::exception& error);

/// MPI_Finalize begins. From now on a code is its bare class, and its message is printed.
void note_finalizing();

/// Whether the program has been given the error that ended the job.
bool job_failure_raised();
/// Whether it has been given that error under a handler that lets it go on.
bool job_failure_handled();

}  // namespace landfall::mpi
