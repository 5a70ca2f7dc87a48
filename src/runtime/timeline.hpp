#pragma once

#include <string>
#include <vector>

#include "base/fd.hpp"
#include "base/time.hpp"
#include "shm/vote_header.hpp"

namespace landfall {

/// Appends one rank's steps to a file in the Trace Event format, which Perfetto opens. The format
/// lets the closing bracket be missing, so the file of a failed job opens too.
class Timeline {
 public:
  /// Does nothing if `path` is empty. Every rank makes its own before any records a step.
  /// After a restart it writes beside the file, since the attempt that failed is the one to study.
  Timeline(const std::string& path, int restarts, int rank);
  Timeline(const Timeline&) = delete;
  Timeline& operator=(const Timeline&) = delete;
  ~Timeline() { flush(); }

  /// The calling thread is about to wait. Its CPU time from here to record() is not its own work.
  void begin_wait() const;
  void record(int node, std::uint64_t context, Operation operation, Time start,
              const StepReport& report);
  void flush();

 private:
  Fd file_;
  int rank_;
  Duration to_wall_clock_;
  std::string unwritten_;
  std::vector<Time> track_ends_;  ///< Steps that overlap in time go on different tracks.
};

}  // namespace landfall
