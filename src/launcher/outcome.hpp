#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "launcher/layout.hpp"

namespace landfall {

/// Picks the first cause of a failure out of all that follows from it.
class Outcome {
 public:
  /// Every Job says when it joins and leaves. So does its Bootstrap, unless that is the program's
  /// own, and keeps the Job out of the exit status.
  enum class Witness { bootstrap, job };

  explicit Outcome(const JobLayout& layout) : layout_(layout) {}

  void note_gather(int rank) { have_left_.erase(rank); }
  void note_join(int rank, Witness witness) { ++tallies_[{rank, witness}].joins; }
  void note_leave(int rank, Witness witness);
  /// A rank ended by itself, with this wait status.
  void note_exit(int rank, int status);
  /// An error from another node or the launcher.
  void note_error(const std::string& message);
  /// An error from `reporter`. The rank and the node at fault are -1 if it names none.
  void note_report(int reporter, const std::string& message, int rank, int node);
  /// A rank's error was that some node went unheard.
  void note_unheard_node() { has_unheard_node_ = true; }
  /// A rank's error was that some rank aborted the job.
  void note_abort() { was_given_up_ = true; }
  /// The rank has called MPI_Init.
  void note_mpi_init(int rank) { in_mpi_.insert(rank); }
  void note_mpi_finalize(int rank) { in_mpi_.erase(rank); }
  void note_mpi_abort(int rank, int status);
  /// Returns whether the rank has called MPI_Abort since this was last asked.
  bool take_mpi_abort(int rank) { return aborting_.erase(rank) != 0; }
  /// The failure is that the program cannot be run, which is bad input.
  void note_bad_program() { exit_status_ = 2; }
  /// The first node to be blamed stays so.
  void blame(int node);
  /// The ranks have been told that this node lacks memory. With -1, that is too long ago to matter.
  void note_shortage(int node) { shortage_ = {node}; }
  void note_checkpoint() { shortage_.was_outlived = true; }
  /// SIGINT or the like. It is a failure only if a rank then fails.
  void note_interrupt(int signal);
  /// The launcher had to end a rank.
  void note_straggler(int rank);

  /// Whether a rank has died of SIGINT or SIGTERM, which somebody must have sent.
  bool a_rank_was_interrupted() const { return a_rank_was_interrupted_; }
  /// Whether this many ranks have left their last job in good order, however they then exited.
  bool all_ranks_have_left(int ranks) const { return std::ssize(have_left_) == ranks; }
  bool has_bad_exit() const { return has_bad_exit_; }
  /// Where the failure seems to have begun, or -1.
  int blamed_node() const { return blamed_node_; }
  /// The node whose lack of memory seems to have made the ranks here give up, or -1.
  int short_node() const;
  /// Whether a rank has chosen to end the job, and surely knew of no failure then.
  bool was_given_up() const { return was_given_up_; }
  bool has_unheard_node() const { return has_unheard_node_; }
  /// Whether any rank here ever has.
  bool has_joined_a_job() const;
  bool is_in_a_job(int rank) const;
  bool is_in_mpi(int rank) const { return in_mpi_.contains(rank); }
  /// Whether a rank here has seen its job fail. The others then do at about the same time.
  bool has_report() const { return !have_reported_.empty(); }
  bool failed() const { return !cause_.empty(); }
  const std::string& cause() const { return cause_; }
  int exit_status() const { return failed() ? exit_status_ : 0; }
  /// One line. Only for a job that failed.
  std::string summary() const;

  /// "rank 9 (node 1) was killed by SIGSEGV"
  std::string describe_exit(int rank, int status) const;

 private:
  struct Tally {
    int joins = 0;
    int leaves = 0;
  };

  struct Shortage {
    int node = -1;
    bool was_outlived = false;  ///< A checkpoint has been confirmed since.
  };

  Tally tally(int rank, Witness witness) const;

  const JobLayout& layout_;
  std::string cause_;
  int exit_status_ = 1;
  int at_fault_ = -1;
  int interrupt_ = 0;
  int blamed_node_ = -1;
  Shortage shortage_;
  std::set<int> have_reported_;
  bool has_given_up_ = false;  ///< A rank exited or aborted before it knew of a failure.
  bool was_given_up_ = false;
  std::set<int> ended_alone_;  ///< Nodes where a rank surely knew of none when it ended.
  bool a_rank_was_interrupted_ = false;
  bool has_bad_exit_ = false;
  bool has_unheard_node_ = false;
  std::set<int> have_left_;
  std::set<int> in_mpi_;
  std::set<int> aborting_;
  std::map<std::pair<int, Witness>, Tally> tallies_;  ///< By rank.
  std::vector<int> stragglers_;
};

}  // namespace landfall
