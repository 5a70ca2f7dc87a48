#pragma once

#include <map>
#include <string>
#include <vector>

#include "launcher/layout.hpp"

namespace landfall {

/// Picks the first cause of a failure out of all that follows from it.
class Outcome {
 public:
  explicit Outcome(const JobLayout& layout) : layout_(layout) {}

  void note_join(int rank) { ++open_jobs_[rank]; }
  void note_leave(int rank) { --open_jobs_[rank]; }
  /// A rank ended by itself, with this wait status.
  void note_exit(int rank, int status);
  /// An error, from a rank, another node or the launcher. `at_fault` is a rank or -1.
  void note_error(const std::string& message, int at_fault = -1);
  /// SIGINT or the like. It is a failure only if a rank then fails.
  void note_interrupt(int signal);
  /// The launcher had to end a rank.
  void note_straggler(int rank);

  /// Whether somebody has asked for the job's end, through the launcher or by signalling a rank.
  bool end_was_wanted() const { return end_was_wanted_; }
  bool is_in_a_job(int rank) const { return open_jobs_.contains(rank) && open_jobs_.at(rank) > 0; }
  bool all_ranks_are_in_a_job(int ranks) const;
  bool failed() const { return !cause_.empty(); }
  const std::string& cause() const { return cause_; }
  int exit_status() const { return failed() ? exit_status_ : 0; }
  /// One line. Only for a job that failed.
  std::string summary() const;

  /// "rank 9 (node 1) was killed by SIGSEGV"
  std::string describe_exit(int rank, int status) const;

 private:
  const JobLayout& layout_;
  std::string cause_;
  int exit_status_ = 1;
  int at_fault_ = -1;
  int interrupt_ = 0;
  bool end_was_wanted_ = false;
  std::map<int, int> open_jobs_;  ///< By rank.
  std::vector<int> stragglers_;
};

}  // namespace landfall
