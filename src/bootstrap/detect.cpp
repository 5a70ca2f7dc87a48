#include <fmt/format.h>

#include <array>

#include "bootstrap/launcher_link.hpp"
#include "bootstrap/pmi_bootstrap.hpp"
#include "bootstrap/pmix_bootstrap.hpp"
#include "landfall/bootstrap.hpp"
#include "settings/settings.hpp"

namespace landfall {
namespace {

class SingleRank final : public Bootstrap {
 public:
  int rank() const override { return 0; }
  int size() const override { return 1; }
  PlainVector<std::string> allgather(std::string_view mine) override { return {std::string(mine)}; }
};

/// How a launcher shows in the environment of the processes that it starts.
struct Trace {
  const char* count;  ///< How many it started.
  const char* launcher;
  /// If this is set and `count` is not, there may be any number, on hosts of their own.
  const char* mark = count;
};

constexpr Trace kPmi{"PMI_SIZE", "srun --mpi=pmi2, or an mpiexec without its socket PMI_FD"};
constexpr Trace kPmiPort{"PMI_SIZE", "mpiexec -pmi-port, or the like", "PMI_PORT"};
constexpr Trace kTorch{"WORLD_SIZE", "torchrun", "LOCAL_WORLD_SIZE"};
// SLURM_NTASKS would be wrong here: a batch script has it too, and may well run one process.
constexpr auto kTraces = std::to_array<Trace>({
    kPmi,
    {"MPI_LOCALNRANKS", "MPICH's mpiexec, but without its socket PMI_FD"},
    {"MV2_COMM_WORLD_SIZE", "MVAPICH's mpirun_rsh"},
    kPmiPort,
    {"PMI_SIZE", "a PMI launcher", "PMI_RANK"},
    {"OMPI_COMM_WORLD_SIZE", "an Open MPI launcher without PMIx"},
    {"FLUX_JOB_SIZE", "Flux without PMIx"},
    {"JSM_NAMESPACE_SIZE", "jsrun without PMIx"},
    {"PALS_LOCAL_SIZE", "PALS without PMIx"},
    {"PMI_SIZE", "PALS without PMIx", "PALS_RANKID"},
    {"PMI_SIZE", "aprun", "ALPS_APP_PE"},
    {"HOROVOD_SIZE", "horovodrun"},
    kTorch,
    {"SLURM_STEP_NUM_TASKS", "srun without --mpi=pmix"},
    {kSizeVariable, "`landfall run`, but without the variable LANDFALL_LAUNCHER"},
});

void require_size(const Trace& trace, int size) {
  const auto mark = environment_value(trace.mark);
  const auto started = environment_value(trace.count);
  if (!mark || started == std::to_string(size)) return;
  throw Error(
      Code::startup,
      fmt::format("cannot find the other ranks: this process was started by {} ({}={}). "
                  "Use `landfall run`, mpirun, mpiexec or `srun --mpi=pmix`, or join "
                  "from an MPI communicator",
                  trace.launcher, started ? trace.count : trace.mark, started.value_or(*mark)));
}

/// Batch scripts export WORLD_SIZE too, but only a launcher sets RANK beside it.
void require_only_worker() {
  if (environment_value("RANK")) require_size({"WORLD_SIZE", "a launcher for PyTorch"}, 1);
}

}  // namespace

std::unique_ptr<Bootstrap> detect_bootstrap() {
  if (const auto link = environment_value(kLinkVariable)) return make_launcher_bootstrap(*link);
  // First, since mpiexec inside a Slurm step hands its own PMIx identity to all its children.
  if (has_pmi_launcher()) {
    if (environment_value(kPmi.count) == "1") return std::make_unique<SingleRank>();
    return make_pmi_bootstrap();
  }
  const auto pmix_job = environment_value("PMIX_NAMESPACE");
  const bool is_for_mpi_alone = pmix_job && pmix_job->starts_with(kPmiJobPrefix);
  if (pmix_job && !is_for_mpi_alone) {
    auto bootstrap = make_pmix_bootstrap();
    require_size(kPmi, bootstrap->size());
    // These hand the PMIx identity of the task that they run in to all their children.
    for (const Trace& trace : {kPmiPort, kTorch}) {
      if (bootstrap->size() == 1) require_size(trace, 1);
    }
    return bootstrap;
  }
  for (const Trace& trace : kTraces) {
    if (!is_for_mpi_alone || std::string_view(trace.mark) != kPmiPort.mark) require_size(trace, 1);
  }
  require_only_worker();
  return std::make_unique<SingleRank>();
}

}  // namespace landfall
