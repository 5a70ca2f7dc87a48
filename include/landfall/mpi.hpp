#pragma once

// Header-only, so that liblandfall depends on no MPI and works with whichever the program uses.

#include <mpi.h>

#include <cstddef>
#include <memory>
#include <string>

#include "landfall/job.hpp"
#include "landfall/mpi_progress.h"

namespace landfall {

/// Finds the other ranks through a communicator, which it uses only until the Job is constructed.
/// It calls the PMPI_ names, so that profilers do not count these calls as the program's.
class MpiBootstrap final : public AllgathervBootstrap, public WaitingHook {
 public:
  explicit MpiBootstrap(MPI_Comm communicator) : communicator_(communicator) {
    int started = 0;
    int finished = 0;
    PMPI_Initialized(&started);
    PMPI_Finalized(&finished);
    require(started != 0 && finished == 0, "call it between MPI_Init and MPI_Finalize");
    require(communicator != MPI_COMM_NULL, "the communicator is MPI_COMM_NULL");
    int inter = 0;
    check(PMPI_Comm_test_inter(communicator, &inter));
    require(inter == 0, "the communicator is an inter-communicator");
    check(PMPI_Comm_rank(communicator, &rank_));
    check(PMPI_Comm_size(communicator, &size_));
  }

  int rank() const override { return rank_; }
  int size() const override { return size_; }
  void joined() noexcept override { lf_mpi_watch_finalize(); }
  void while_waiting() override { lf_mpi_progress(nullptr); }

 private:
  void allgatherv(const void* mine, void* all, const int* bytes, const int* offsets) override {
    check(PMPI_Allgatherv(mine, bytes[rank_], MPI_BYTE, all, bytes, offsets, MPI_BYTE,
                          communicator_));
  }

  static void require(bool condition, const std::string& complaint) {
    if (!condition) throw Error(Code::invalid_argument, "landfall::join: " + complaint);
  }

  static void check(int status) {
    if (status == MPI_SUCCESS) return;
    std::string text(MPI_MAX_ERROR_STRING, '\0');
    int length = 0;
    PMPI_Error_string(status, text.data(), &length);
    text.resize(static_cast<std::size_t>(length));
    throw Error(Code::startup, "cannot join through the MPI communicator: " + text);
  }

  MPI_Comm communicator_;
  int rank_ = 0;
  int size_ = 0;
};

/// `landfall::Job job(landfall::join(communicator));` is collective over the communicator, and
/// every rank keeps its number. The job keeps MPI moving while it waits.
inline std::unique_ptr<Bootstrap> join(MPI_Comm communicator) {
  return std::make_unique<MpiBootstrap>(communicator);
}

}  // namespace landfall
