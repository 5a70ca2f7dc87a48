#include "interpose.hpp"

#include <dlfcn.h>

#include <atomic>

#include "failure.hpp"

namespace landfall::mpi {
namespace {

std::atomic<void*> mpi_library;

}  // namespace

void* mpi_symbol(const char* name) { return dlsym(mpi_library, name); }

void* mpi_definition(const char* name) {
  std::array<char, 64> profiling_name{'P'};
  std::string_view(name).copy(&profiling_name[1], profiling_name.size() - 2);
  return mpi_symbol(profiling_name.data());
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
  // Made once and for good, since a function's first call may come when the heap is full.
  static const auto& lists = *new std::array{environment_calls(), communicator_calls(),
                                             collective_calls(), request_calls(), observed_calls()};
  for (const auto& list : lists) {
    for (const auto& [call, function] : list) {
      if (call == name) return function;
    }
  }
  return nullptr;
}
