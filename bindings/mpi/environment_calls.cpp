// MPI's calls that start and end it.

#include <cstdio>

#include "failure.hpp"
#include "interpose.hpp"
#include "runtime.hpp"
#include "teams.hpp"

namespace landfall::mpi {
namespace {

int stop_status = MPI_SUCCESS;

int stop(MPI_Comm /*self*/, int /*key*/, void* /*attribute*/, void* /*state*/) {
  stop_status = status_of("MPI_Finalize", MPI_COMM_WORLD, Runtime::stop);
  return MPI_SUCCESS;
}

/// MPI_Finalize first runs the callbacks on MPI_COMM_SELF, newest first. The program's may still
/// communicate, also with ranks that have yet to call MPI_Finalize, so the job must outlast them.
void stop_after_other_callbacks() {
  int key = MPI_KEYVAL_INVALID;
  check(PMPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, stop, &key, nullptr));
  check(PMPI_Comm_set_attr(MPI_COMM_SELF, key, nullptr));
}

/// Such a program revokes and shrinks communicators after a fault, which would end the job.
bool mends_itself() {
  const auto* has_ulfm = static_cast<const bool*>(mpi_symbol("ompi_ftmpi_enabled"));
  return has_ulfm != nullptr && *has_ulfm;
}

void stand_aside() {
  int rank = 0;
  check(PMPI_Comm_rank(MPI_COMM_WORLD, &rank));
  if (rank == 0) std::fputs("landfall: ULFM is turned on, so all calls are left to MPI\n", stderr);
}

template <Name name, class... Arguments>
int init(Arguments... arguments) {
  const int status = call_mpi<name>(arguments...);
  if (status != MPI_SUCCESS || Runtime::current() != nullptr) return status;
  return status_of(name.text, MPI_COMM_WORLD, [] {
    if (mends_itself()) return stand_aside();
    Runtime::start();
    stop_after_other_callbacks();
  });
}

int finalize() {
  note_finalizing();
  const int status = call_mpi<"MPI_Finalize">();
  // A session may outlive this call.
  if (status == MPI_SUCCESS && !Teams::has_had_session()) detail::note_mpi_finalized();
  return stop_status != MPI_SUCCESS ? stop_status : status;
}

}  // namespace

std::vector<Replacement> environment_calls() {
  return {LANDFALL_REPLACE(MPI_Init, init), LANDFALL_REPLACE(MPI_Init_thread, init),
          replace<"MPI_Finalize">(finalize)};
}

}  // namespace landfall::mpi
