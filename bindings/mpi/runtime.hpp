#pragma once

#include <mpi.h>

#include <atomic>

#include "landfall/job.hpp"
#include "tally.hpp"
#include "teams.hpp"

namespace landfall::mpi {

/// The Landfall job that lives beside MPI_COMM_WORLD.
class Runtime {
 public:
  /// Collective, just after MPI has started.
  static void start();
  /// Collective, as MPI begins to end.
  static void stop();
  /// Null before start() and after stop(), when every call is MPI's.
  static Runtime* current();

  /// A copy of MPI_COMM_WORLD that returns its errors.
  MPI_Comm own_world() const { return own_world_; }

  /// MPI must progress during blocking calls, also if each is too short for the job's hook to run.
  void keep_mpi_moving();

  Job job;
  Teams teams{job};
  Tally tally;
  /// The program has had the error that ended the job, so MPI_Finalize does not repeat it.
  std::atomic<bool> failure_raised = false;

 private:
  explicit Runtime(MPI_Comm own_world);

  void probe();

  MPI_Comm own_world_;
  std::atomic<unsigned> calls_since_probe_ = 0;
};

}  // namespace landfall::mpi
