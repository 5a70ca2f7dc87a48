#pragma once

#include <sys/types.h>

#include <map>
#include <vector>

namespace landfall {

struct Process {
  pid_t pid = 0;
  bool stopped = false;  ///< By a signal, and not by a debugger.
};

/// The machine's processes at one moment.
class ProcessTable {
 public:
  ProcessTable();

  std::vector<Process> children(pid_t parent) const;
  /// `root` first, then all its descendants.
  std::vector<Process> family(pid_t root) const;

 private:
  std::map<pid_t, Process> by_pid_;
  std::multimap<pid_t, Process> by_parent_;
};

/// Kills and reaps every child but the spared ones, until there is none. In a subreaper that ends
/// all descendants, since each orphan becomes a child in its turn.
void end_descendants(const std::vector<Process>& spared = {});

}  // namespace landfall
