// Finds the program's MPI, and the backend that fits it. Both functions end the process with a
// message if they cannot, since no error handler exists yet.
#pragma once

namespace landfall::mpi {

/// What serves MPI's function `name`: the backend's replacement, or else MPI's own.
void* target_of(const char* name);

/// The definition of `name` that this library hides, even if its library was loaded with
/// RTLD_LOCAL.
void* hidden_definition(const char* name);

}  // namespace landfall::mpi
