#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "runtime/timeline_file.hpp"
#include "shm/segment.hpp"
#include "shm/vote_header.hpp"

namespace landfall {

/// Appends one rank's steps to a file in the Trace Event format, which Perfetto opens. The format
/// lets the closing bracket be missing, so the file of a failed job opens too.
class Timeline {
 public:
  /// While it lives, the calling thread waits, and the CPU time that it uses is not its own work.
  /// It counts as blocked for each step that it records meanwhile.
  class Waiting {
   public:
    explicit Waiting(const Timeline& timeline);
    Waiting(const Waiting&) = delete;
    Waiting& operator=(const Waiting&) = delete;
    ~Waiting();

   private:
    bool counts_;  ///< Not within another wait.
  };

  Timeline(int rank, int ranks);
  /// Does nothing if `path` is empty. Every rank opens its own before any records a step.
  void open(const std::string& path, int restarts, std::uint64_t job_id);
  /// One rank of each node also records the node's links, now and then.
  void speak_for(const Segment& node);

  /// The calling thread is about to wait for a step, until record().
  void begin_wait() const;
  void record(int node, std::uint64_t context, Operation operation, Time start,
              const StepReport& report);

  bool is_on() const { return file_.has_value(); }
  // These two may wait for the disk, so they are called without the rank's lock.
  /// Lets a step that this thread has just recorded reach the file.
  void settle() const;
  void finish();

 private:
  std::optional<TimelineFile> file_;
  const Segment* node_ = nullptr;
  Time joined_at_;
  Time links_due_;
  int rank_;
  int ranks_;
  Duration to_wall_clock_;
  std::vector<Time> track_ends_;  ///< Steps that overlap in time go on different tracks.
};

}  // namespace landfall
