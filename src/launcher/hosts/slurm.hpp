#pragma once

#include <optional>

#include "launcher/hosts/host_list.hpp"

namespace landfall {

/// Runs a command on the host that follows, with all of the job's cores there. Each host has a step
/// of its own, so that Slurm ends no other when one fails. The variables would redirect the streams
/// on which the command talks to that host, or clash with the options.
inline constexpr const char* kSrunOnOneHost =
    "env -u SLURM_LABELIO -u SLURM_DEBUG -u SLURM_STDINMODE -u SLURM_STDOUTMODE -u "
    "SLURM_STDERRMODE -u SLURM_EXACT -u SLURM_EXCLUSIVE "
    "srun --quiet --nodes=1 --ntasks=1 --ntasks-per-node=1 --overlap --whole --mpi=none "
    "--cpu-bind=none --export=ALL --nodelist";

struct SlurmAllocation {
  HostList hosts;  ///< Their slots are the tasks that the user asked for, or else 1.
  bool has_this_machine = false;
};

bool is_in_allocation();

/// The Slurm allocation of a batch script or of salloc. A task of a job step has none, since each
/// task would start launchers everywhere.
std::optional<SlurmAllocation> find_allocation();

}  // namespace landfall
