#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace landfall {

struct Process {
  pid_t pid = 0;
  bool stopped = false;  ///< By a signal, and not by a debugger.
  std::string name{};
  pid_t parent = 0;

  /// An engine, a writer or the like, and not something of the user's.
  bool is_landfalls() const { return name.starts_with("landfall-"); }
};

/// Nothing if it is gone.
std::optional<Process> find_process(pid_t pid);
bool is_stopped(pid_t pid);
bool any_stopped(const std::vector<Process>& processes);
/// Whether it neither handles that signal, nor holds it back to wait for it.
bool is_unprepared_for(pid_t pid, int signal);
/// Their names in /proc, if they begin with `kind`. `access` is S_IRUSR or S_IWUSR.
std::set<std::string> list_open_files(pid_t pid, std::string_view kind, mode_t access);
/// Whether `reader` has the reading end of a pipe that `writer` writes.
bool reads_from(pid_t reader, pid_t writer);
/// Whether its standard input is a pipe other than its parent's, as in `./model | sort`.
bool is_filter(const Process& process);

/// How long a process may take to die of SIGKILL. One that waits for a dead file server never does.
inline constexpr Duration kKillPatience = std::chrono::seconds(10);

/// The machine's processes at one moment, without those that were abandoned.
class ProcessTable {
 public:
  ProcessTable();

  std::vector<Process> children(pid_t parent) const;
  /// `root` first, then all its descendants.
  std::vector<Process> family(pid_t root) const;
  bool is_in_family(pid_t root, pid_t pid) const;

 private:
  std::map<pid_t, Process> by_pid_;
  std::multimap<pid_t, Process> by_parent_;
};

/// How often the threads of a process have left a core, or 0 if the kernel does not say.
std::uint64_t count_context_switches(pid_t pid);

/// With `hidepid`, /proc does not show a program that its user may not read. If that is so for this
/// descendant, every later ProcessTable has it as a child of the caller.
void remember_if_hidden(pid_t pid);

/// Says that a killed process has not died, and waits for it no more. It cannot run again.
void abandon(pid_t pid);

struct ChildExit {
  pid_t pid = 0;
  int status = 0;  ///< As waitpid gives it.
  std::string name{};
};

/// Never blocks.
std::optional<ChildExit> reap_child();
/// Whether a child is left that has not been abandoned.
bool has_children();

/// Kills and reaps every child but the spared ones, until there is none. In a subreaper that ends
/// all descendants, since each orphan becomes a child in its turn.
void end_descendants(const std::vector<Process>& spared = {});

}  // namespace landfall
