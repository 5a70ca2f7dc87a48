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
  std::vector<std::string> allgather(std::string_view mine) override { return {std::string(mine)}; }
};

/// A variable by which a launcher tells a process how many it started.
struct Trace {
  const char* variable;
  const char* launcher;
};

constexpr Trace kPmi{"PMI_SIZE", "srun --mpi=pmi2, or an mpiexec without its socket PMI_FD"};
// SLURM_NTASKS would be wrong here: a batch script has it too, and may well run one process.
constexpr auto kTraces = std::to_array<Trace>({
    kPmi,
    {"MPI_LOCALNRANKS", "MPICH's mpiexec, but without its socket PMI_FD"},
    {"MV2_COMM_WORLD_SIZE", "MVAPICH's mpirun_rsh"},
    {"OMPI_COMM_WORLD_SIZE", "an Open MPI launcher without PMIx"},
    {"FLUX_JOB_SIZE", "Flux without PMIx"},
    {"PALS_LOCAL_SIZE", "PALS without PMIx"},
    {"LOCAL_WORLD_SIZE", "torchrun"},
    {"SLURM_STEP_NUM_TASKS", "srun without --mpi=pmix"},
    {kSizeVariable, "`landfall run`, but without the variable LANDFALL_LAUNCHER"},
});

void require_size(const Trace& trace, int size) {
  const auto started = environment_value(trace.variable);
  if (!started || *started == std::to_string(size)) return;
  throw Error(Code::startup,
              fmt::format("cannot find the other ranks: this process was started by {} ({}={}). "
                          "Use `landfall run`, mpirun, mpiexec or `srun --mpi=pmix`, or join "
                          "from an MPI communicator",
                          trace.launcher, trace.variable, *started));
}

}  // namespace

std::unique_ptr<Bootstrap> detect_bootstrap() {
  if (const auto link = environment_value(kLinkVariable)) return make_launcher_bootstrap(*link);
  // First, since mpiexec inside a Slurm step hands its own PMIx identity to all its children.
  if (has_pmi_launcher()) {
    if (environment_value(kPmi.variable) == "1") return std::make_unique<SingleRank>();
    return make_pmi_bootstrap();
  }
  if (environment_value("PMIX_NAMESPACE")) {
    auto bootstrap = make_pmix_bootstrap();
    require_size(kPmi, bootstrap->size());
    return bootstrap;
  }
  for (const Trace& trace : kTraces) require_size(trace, 1);
  return std::make_unique<SingleRank>();
}

}  // namespace landfall
