#pragma once

#include <sys/types.h>

#include <array>
#include <map>
#include <optional>
#include <set>

#include "base/time.hpp"
#include "launcher/process_table.hpp"

namespace landfall {

/// Finds a stopped rank among those that use only MPI. The others would wait for it without end.
class StoppedRanks {
 public:
  static constexpr Duration kLookPeriod = std::chrono::milliseconds(250);

  /// Where MPI calls the launcher.
  using Ports = std::array<int, 2>;

  struct Overdue {
    int rank;
    Duration limit;
  };

  /// `roots` has the process that was started for each such rank. If all are stopped, the whole job
  /// may be suspended, and `limit_for_all` holds. It counts its looks, and so not its own pauses.
  std::optional<Overdue> look(const std::map<int, pid_t>& roots, const Ports& ports, Duration limit,
                              Duration limit_for_all);

 private:
  struct MpiProgram {
    pid_t pid = 0;
    Duration stopped{};
    Duration awaited{};          ///< The part of that in which another rank ran.
    std::uint64_t time_run = 0;  ///< It grows between two pauses, however short the gap.
  };

  std::map<int, MpiProgram> programs_;  ///< By rank.
};

/// The sockets that are connected to these local ports, as links in /proc name them.
std::set<std::string> find_callers(const StoppedRanks::Ports& ports);
/// The process that has one of those, or else the first of the family.
pid_t find_mpi_program(const std::vector<Process>& family, const std::set<std::string>& callers);

}  // namespace landfall
