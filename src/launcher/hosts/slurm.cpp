#include "launcher/hosts/slurm.hpp"

#include <fmt/format.h>

#include "landfall/error.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

constexpr const char* kHostsVariable = "SLURM_JOB_NODELIST";
/// Slurm numbers the batch script and the shell of salloc as steps from here up.
constexpr std::uint64_t kFirstSpecialStep = 0xfffffff0;

bool is_task_of_a_step() {
  const auto step = environment_value("SLURM_STEP_ID");
  return step && !step->starts_with('-') && parse_count(*step, 0, UINT32_MAX) < kFirstSpecialStep;
}

/// `counts` is such as "16(x3),8".
void set_slots(HostList& hosts, std::string_view counts) {
  auto host = hosts.begin();
  for (const std::string_view group : split(counts, ',')) {
    const std::size_t mark = group.find("(x");
    const auto slots = static_cast<int>(parse_count(group.substr(0, mark), 0, UINT16_MAX));
    std::uint64_t repeats = 1;
    if (mark != std::string_view::npos)
      repeats = parse_count(split(group.substr(mark + 2), ')').front(), 1, UINT32_MAX);
    for (; repeats > 0 && host != hosts.end(); --repeats) (host++)->slots = slots;
  }
}

}  // namespace

bool is_in_allocation() { return environment_value(kHostsVariable).has_value(); }

std::optional<SlurmAllocation> find_allocation() try {
  const auto names = environment_value(kHostsVariable);
  if (!names || is_task_of_a_step()) return std::nullopt;
  SlurmAllocation allocation{parse_hosts(*names), environment_value("SLURMD_NODENAME").has_value()};
  const auto counts = environment_value("SLURM_TASKS_PER_NODE");
  if (counts && (environment_value("SLURM_NTASKS") || environment_value("SLURM_NTASKS_PER_NODE")))
    set_slots(allocation.hosts, *counts);
  return allocation;
} catch (const Error& error) {
  throw Error(error.code(),
              fmt::format("cannot read Slurm's allocation, so give --hosts: {}", error.what()));
}

}  // namespace landfall
