#pragma once

#include <mpi.h>

#include <atomic>

#include "landfall/job.hpp"
#include "memory.hpp"
#include "tally.hpp"
#include "teams.hpp"

namespace landfall::mpi {

/// The Landfall job that lives beside MPI_COMM_WORLD.
class Runtime {
 public:
  /// Collective, just after MPI has started.
  static void start();
  /// Collective, just before MPI ends.
  static void stop();
  /// Null before start() and after stop(), when every call is MPI's.
  static Runtime* current();
  /// Also after stop(): callbacks that MPI_Finalize runs may still free memory.
  static Runtime* latest();

  Job job;
  Teams teams{job};
  Memory memory{job};
  Tally tally;
  /// The program has had the error that ended the job, so MPI_Finalize does not repeat it.
  std::atomic<bool> failure_raised = false;

 private:
  explicit Runtime(MPI_Comm own_world);

  MPI_Comm own_world_;
};

}  // namespace landfall::mpi
