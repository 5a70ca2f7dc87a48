// MPI's calls that start and end it, and those that manage memory.

#include "failure.hpp"
#include "interpose.hpp"
#include "one_mpi.hpp"
#include "runtime.hpp"

namespace {

using landfall::mpi::raise_current_exception;
using landfall::mpi::Runtime;

template <class Init>
int start(const char* call, Init init) {
  landfall::mpi::require_one_mpi();
  const int status = init();
  if (status != MPI_SUCCESS || Runtime::current() != nullptr) return status;
  try {
    Runtime::start();
    return MPI_SUCCESS;
  } catch (...) {
    return raise_current_exception(call, MPI_COMM_WORLD);
  }
}

bool asks_for_alignment(MPI_Info info) {
  int length = 0;
  int found = 0;
  if (info != MPI_INFO_NULL) {
    PMPI_Info_get_valuelen(info, "mpi_minimum_memory_alignment", &length, &found);
  }
  return found != 0;
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
extern "C" {

LANDFALL_API int PMPI_Init(int* argc, char*** argv) {
  return start("MPI_Init", [&] { return LANDFALL_NEXT(PMPI_Init)(argc, argv); });
}

LANDFALL_API int PMPI_Init_thread(int* argc, char*** argv, int required, int* provided) {
  return start("MPI_Init_thread",
               [&] { return LANDFALL_NEXT(PMPI_Init_thread)(argc, argv, required, provided); });
}

LANDFALL_API int PMPI_Finalize() {
  int ours = MPI_SUCCESS;
  try {
    Runtime::stop();
  } catch (...) {
    ours = raise_current_exception("MPI_Finalize", MPI_COMM_WORLD);
  }
  const int status = LANDFALL_NEXT(PMPI_Finalize)();
  return ours != MPI_SUCCESS ? ours : status;
}

LANDFALL_API int PMPI_Alloc_mem(MPI_Aint size, MPI_Info info, void* result) {
  Runtime* runtime = Runtime::current();
  if (runtime != nullptr && size > 0 && result != nullptr && !asks_for_alignment(info)) {
    if (void* address = runtime->memory.allocate(size)) {
      *static_cast<void**>(result) = address;
      return MPI_SUCCESS;
    }
  }
  return LANDFALL_NEXT(PMPI_Alloc_mem)(size, info, result);
}

LANDFALL_API int PMPI_Free_mem(void* address) {
  Runtime* runtime = Runtime::latest();
  if (runtime != nullptr && runtime->memory.free(address)) return MPI_SUCCESS;
  return LANDFALL_NEXT(PMPI_Free_mem)(address);
}

// A linker drops a library that the program names no symbol of, and a Fortran program names only
// Fortran symbols. These four pass straight on, and exist so that -llandfall_mpi takes effect.

LANDFALL_API void mpi_init_(MPI_Fint* status) { LANDFALL_NEXT(mpi_init_)(status); }

LANDFALL_API void mpi_init_f08_(MPI_Fint* status) { LANDFALL_NEXT(mpi_init_f08_)(status); }

LANDFALL_API void mpi_init_thread_(MPI_Fint* required, MPI_Fint* provided, MPI_Fint* status) {
  LANDFALL_NEXT(mpi_init_thread_)(required, provided, status);
}

LANDFALL_API void mpi_init_thread_f08_(MPI_Fint* required, MPI_Fint* provided, MPI_Fint* status) {
  LANDFALL_NEXT(mpi_init_thread_f08_)(required, provided, status);
}

}  // extern "C"

LANDFALL_ALSO_AS(MPI_Init);
LANDFALL_ALSO_AS(MPI_Init_thread);
LANDFALL_ALSO_AS(MPI_Finalize);
LANDFALL_ALSO_AS(MPI_Alloc_mem);
LANDFALL_ALSO_AS(MPI_Free_mem);
// NOLINTEND(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
