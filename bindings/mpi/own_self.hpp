#pragma once

#include <mpi.h>

#include <mutex>
#include <vector>

namespace landfall::mpi {

/// The library's communicator of this process alone, from which any thread can make MPI objects.
class OwnSelf {
 public:
  /// Collective.
  explicit OwnSelf(MPI_Comm own_world);

  /// A persistent request of MPI's that is never started, as the handle of a carried one. MPI
  /// converts it for Fortran, and passes over it in an array of requests.
  MPI_Request make_handle(bool for_persistent_call);
  /// Sets it to MPI_REQUEST_NULL.
  void free_handle(MPI_Request& handle, bool for_persistent_call);
  /// A new communicator, on which to raise errors.
  MPI_Comm make_with(MPI_Errhandler handler);

 private:
  MPI_Comm communicator_ = MPI_COMM_NULL;
  std::mutex mutex_;                            ///< Also for collective calls on the communicator.
  std::vector<MPI_Request> spare_collectives_;  ///< Open MPI 5.0 leaks for each that is freed.
  std::size_t collectives_ = 0;
};

}  // namespace landfall::mpi
