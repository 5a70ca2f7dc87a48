#include "interpose.hpp"

#include <dlfcn.h>

#include <atomic>
#include <string>

#include "failure.hpp"

namespace landfall::mpi {
namespace {

std::atomic<void*> mpi_library;

}  // namespace

void* mpi_definition(const char* name) {
  return dlsym(mpi_library, (std::string("P") + name).c_str());
}

int refuse_missing(const char* name) {
  return status_of(name, MPI_COMM_WORLD, [] {
    throw Failure(MPI_ERR_UNSUPPORTED_OPERATION, "the program's MPI lacks this call");
  });
}

}  // namespace landfall::mpi

void* landfall_mpi_replacement(const char* name, void* mpi) {
  using namespace landfall::mpi;  // NOLINT(google-build-using-namespace)
  mpi_library = mpi;
  for (const auto list :
       {environment_calls, communicator_calls, collective_calls, request_calls, observed_calls}) {
    for (const auto& [call, function] : list()) {
      if (call == name) return function;
    }
  }
  return nullptr;
}
