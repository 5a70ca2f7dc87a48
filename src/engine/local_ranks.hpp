#pragma once

#include <deque>
#include <stop_token>

#include "shm/kill_switch.hpp"
#include "shm/segment.hpp"

namespace landfall {

/// The engine's hold on its ranks: their memory, and word of their deaths.
class LocalRanks {
 public:
  /// Waits for every local rank to connect. Throws, naming those that do not.
  void admit(const Fd& listener, const Segment& segment);
  /// Lets the ranks go on.
  void welcome(const Fd& segment_file, const Fd& bulletin_file, const JobMap& job);
  void turn_away(const std::string& reason);

  const std::vector<LocalRank>& ranks() const { return ranks_; }
  std::vector<pid_t> pids() const;
  /// Returns the first local rank whose process ends, or -1 when asked to stop.
  int await_end(const std::stop_token& stop) const;

 private:
  struct Process {
    Fd connection;
    Fd pidfd;
    Mapping memory;
    Fd memory_file;
    ProcessMemory ordinary_memory;
  };

  bool await_input(const Fd& source, const Fd& starter, Duration& patience) const;

  KillSwitch kill_switch_;
  std::vector<Process> processes_;
  std::deque<LazyMapping> private_areas_;
  std::vector<LocalRank> ranks_;
};

}  // namespace landfall
