#include "launcher/pmi/stopped_ranks.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <sstream>

namespace landfall {

std::set<std::string> find_callers(const StoppedRanks::Ports& ports) {
  constexpr std::size_t kPeerColumn = 2;
  std::set<std::string> servers;
  for (const int port : ports)
    servers.insert(fmt::format("{:08X}:{:04X}", htonl(INADDR_LOOPBACK), port));
  std::set<std::string> callers;
  std::ifstream sockets("/proc/net/tcp");
  for (std::string line; std::getline(sockets, line);) {
    std::istringstream words(line);
    std::array<std::string, 10> up_to_inode;
    for (std::string& word : up_to_inode) words >> word;
    if (servers.contains(up_to_inode[kPeerColumn]))
      callers.insert(fmt::format("socket:[{}]", up_to_inode.back()));
  }
  return callers;
}

/// A wrapper lacks the program's socket, and a helper that has inherited it comes later.
pid_t find_mpi_program(const std::vector<Process>& family, const std::set<std::string>& callers) {
  for (const Process& process : family) {
    for (const std::string& socket : list_open_files(process.pid, "socket:", S_IRUSR)) {
      if (callers.contains(socket)) return process.pid;
    }
  }
  // Linux does not show the sockets of a program that its user may not read.
  for (const Process& process : family) {
    std::error_code error;
    std::ignore = std::filesystem::read_symlink(fmt::format("/proc/{}/exe", process.pid), error);
    if (error == std::errc::permission_denied) return process.pid;
  }
  return family.front().pid;
}

std::optional<StoppedRanks::Overdue> StoppedRanks::look(const std::map<int, pid_t>& roots,
                                                        const Ports& ports, Duration limit,
                                                        Duration limit_for_all) {
  std::erase_if(programs_, [&](const auto& entry) { return !roots.contains(entry.first); });
  std::optional<ProcessTable> table;  // It reads all of /proc.
  std::set<std::string> callers;
  bool any_runs = false;
  for (const auto& [rank, root] : roots) {
    MpiProgram& program = programs_[rank];
    if (program.pid == 0) {
      if (!table) callers = find_callers(ports);
      program.pid = find_mpi_program((table ? *table : table.emplace()).family(root), callers);
    }
    const Process process = find_process(program.pid).value_or(Process{});
    std::uint64_t time_run = 0;
    std::ifstream(fmt::format("/proc/{}/schedstat", process.pid)) >> time_run;
    const bool has_stayed = process.stopped && time_run == program.time_run;
    program = {
        process.pid,
        (has_stayed ? program.stopped : Duration{}) + (process.stopped ? kLookPeriod : Duration{}),
        has_stayed ? program.awaited : Duration{}, time_run};
    any_runs |= !process.stopped;
  }
  if (!any_runs) limit = limit_for_all;
  for (auto& [rank, program] : programs_) {
    if (any_runs && program.stopped > Duration{}) program.awaited += kLookPeriod;
    const Duration counted = any_runs ? program.awaited : program.stopped;
    if (counted >= std::max(limit, 2 * kLookPeriod)) return Overdue{rank, limit};
  }
  return std::nullopt;
}

}  // namespace landfall
