#include "own_self.hpp"

#include <utility>

#include "failure.hpp"
#include "interpose.hpp"

namespace landfall::mpi {
namespace {

// Of the receives that serve as handles. Open MPI 4 makes one from a rank out of a used receive,
// whose error then counts in an array. With one from no rank, waits hang under MPICH.
#ifdef OPEN_MPI
constexpr int kSource = MPI_PROC_NULL;
#else
constexpr int kSource = 0;
#endif

/// The Fortran layer of Open MPI 5, the first with MPI_Allgather_init, takes the request of a
/// persistent call for a collective's, and writes to fields that a receive's lacks.
bool needs_collective([[maybe_unused]] bool for_persistent_call) {
#ifdef OPEN_MPI
  static const bool kWrites = mpi_definition("MPI_Allgather_init") != nullptr;
  return for_persistent_call && kWrites;
#else
  return false;
#endif
}

}  // namespace

OwnSelf::OwnSelf(MPI_Comm own_world) {
  int rank = 0;
  check(PMPI_Comm_rank(own_world, &rank));
  check(LANDFALL_OWN(MPI_Comm_split)(own_world, rank, 0, &communicator_));
  check(PMPI_Comm_set_errhandler(communicator_, MPI_ERRORS_RETURN));
}

MPI_Request OwnSelf::make_handle(bool for_persistent_call) {
  MPI_Request handle = MPI_REQUEST_NULL;
  if (!needs_collective(for_persistent_call)) {
    check(PMPI_Recv_init(nullptr, 0, MPI_BYTE, kSource, 0, communicator_, &handle));
    return handle;
  }
  const std::scoped_lock lock(mutex_);
  if (!spare_collectives_.empty()) {
    handle = spare_collectives_.back();
    spare_collectives_.pop_back();
    return handle;
  }
  spare_collectives_.reserve(++collectives_);  // So that free_handle cannot fail.
  // A collective that moves nothing would lack those fields too.
  static constexpr char kFrom = 0;
  static char into = 0;
  check(call_mpi<"MPI_Allgather_init">(static_cast<const void*>(&kFrom), 1, MPI_BYTE,
                                       static_cast<void*>(&into), 1, MPI_BYTE, communicator_,
                                       MPI_INFO_NULL, &handle));
  return handle;
}

void OwnSelf::free_handle(MPI_Request& handle, bool for_persistent_call) {
  if (needs_collective(for_persistent_call)) {
    const std::scoped_lock lock(mutex_);
    spare_collectives_.push_back(std::exchange(handle, MPI_REQUEST_NULL));
  } else {
    LANDFALL_OWN(MPI_Request_free)(&handle);
  }
}

MPI_Comm OwnSelf::make_with(MPI_Errhandler handler) {
  MPI_Comm made = MPI_COMM_NULL;
  const std::scoped_lock lock(mutex_);
  check(LANDFALL_OWN(MPI_Comm_dup)(communicator_, &made));
  check(PMPI_Comm_set_errhandler(made, handler));
  return made;
}

}  // namespace landfall::mpi
