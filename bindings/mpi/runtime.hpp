#pragma once

#include <mpi.h>

#include "fault_watch.hpp"
#include "landfall/job.hpp"
#include "options.hpp"
#include "packer.hpp"
#include "progress.hpp"
#include "report.hpp"
#include "requests.hpp"
#include "scratch.hpp"
#include "size_rule.hpp"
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
  /// Also after stop(): MPI would take the handle of a carried request for one that has no work.
  static Runtime* latest();

  void record(const Sample& sample) {
    if (options.report) report_.add(sample);
  }

  const Options options;
  OwnSelf own_self;
  Job job;
  Teams teams{job, own_self};
  Scratch scratch{job};
  Packer packer;
  Progress progress;
  SizeRule size_rule{job, progress, options.least_block_bytes};
  Requests requests{own_self};

 private:
  explicit Runtime(MPI_Comm own_world);

  MPI_Comm own_world_;  ///< A copy of MPI_COMM_WORLD that returns its errors.
  Report report_;
  FaultWatch fault_watch_{job};
};

}  // namespace landfall::mpi
