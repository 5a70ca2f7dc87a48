#pragma once

#include <string>

#include "base/fd.hpp"
#include "base/time.hpp"
#include "shm/vote_header.hpp"

namespace landfall {

/// Appends one rank's steps to a file in the Trace Event format, which Perfetto opens. The format
/// lets the closing bracket be missing, so the file of a failed job opens too.
class Timeline {
 public:
  /// Does nothing if `path` is empty. Every rank makes its own before any records a step.
  Timeline(const std::string& path, int rank);
  Timeline(const Timeline&) = delete;
  Timeline& operator=(const Timeline&) = delete;
  ~Timeline() { flush(); }

  /// `track` keeps apart steps that overlap in time.
  void record(int node, int track, Operation operation, Time start, const StepReport& report);
  void flush();

 private:
  Fd file_;
  int rank_;
  Duration to_wall_clock_;
  std::string unwritten_;
  int named_tracks_ = 0;
};

}  // namespace landfall
