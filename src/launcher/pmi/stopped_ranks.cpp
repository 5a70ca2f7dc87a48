#include "launcher/pmi/stopped_ranks.hpp"

#include <fmt/format.h>

#include <fstream>

#include "launcher/process_table.hpp"

namespace landfall {
namespace {

/// Neither a wrapper nor a helper that the program has started.
pid_t find_mpi_program(pid_t root, const ProcessTable& table) {
  for (const Process& process : table.family(root)) {
    std::ifstream maps(fmt::format("/proc/{}/maps", process.pid));
    for (std::string line; std::getline(maps, line);) {
      if (line.find("/libmpi") != std::string::npos) return process.pid;
    }
  }
  return root;
}

}  // namespace

std::optional<StoppedRanks::Overdue> StoppedRanks::look(const std::map<int, pid_t>& roots,
                                                        Duration limit, Duration limit_for_all) {
  std::erase_if(programs_, [&](const auto& entry) { return !roots.contains(entry.first); });
  std::optional<ProcessTable> table;  // It reads all of /proc.
  bool any_runs = false;
  for (const auto& [rank, root] : roots) {
    MpiProgram& program = programs_[rank];
    if (program.pid == 0) program.pid = find_mpi_program(root, table ? *table : table.emplace());
    const Process process = find_process(program.pid).value_or(Process{});
    std::uint64_t time_run = 0;
    std::ifstream(fmt::format("/proc/{}/schedstat", process.pid)) >> time_run;
    const bool has_stayed = process.stopped && time_run == program.time_run;
    program = {
        process.pid,
        (has_stayed ? program.stopped : Duration{}) + (process.stopped ? kLookPeriod : Duration{}),
        time_run};
    any_runs |= !process.stopped;
  }
  if (!any_runs) limit = limit_for_all;
  for (const auto& [rank, program] : programs_) {
    if (program.stopped >= std::max(limit, 2 * kLookPeriod)) return Overdue{rank, limit};
  }
  return std::nullopt;
}

}  // namespace landfall
