#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "checkpoint/run_end.hpp"
#include "launcher/launch.hpp"
#include "launcher/programs.hpp"
#include "launcher/rendezvous/rendezvous.hpp"

namespace landfall {

/// Gathers the facts of how the ranks here end, and picks the first cause of a failure out of all
/// that follows from it.
class Outcome {
 public:
  /// Every Job says when it joins and leaves. So does its Bootstrap, unless that is the program's
  /// own.
  enum class Witness { bootstrap, job };

  explicit Outcome(const Launch& launch) : layout_(launch.layout), ranks_(launch.own_ranks()) {}

  void note_start(int rank) { courses_[rank] = {}; }
  void note_gather(int rank);
  void note_join(int rank, Witness witness) { ++tallies_[{rank, witness}].joins; }
  /// Another process of the rank forms a Job.
  void note_next_program(int rank);
  /// All ranks of its Job have called leave, and agree on `end`.
  void note_job_end(int rank, RunEnd end);
  /// A restart from memory would pass over the loss.
  void note_lost_output(const std::string& reason);
  void note_last_vote(int rank);
  /// The rank's job has failed.
  void note_halt(int rank) { voting_.erase(rank); }
  void note_leave(int rank, Witness witness);
  /// The rank has joined or left a Job that lacks some ranks of the run.
  void note_partial_job(int rank, bool has_left);
  /// The same, from any launcher.
  void note_partial_job(const PartialJob& job) { partial_job_ = std::max(partial_job_, job); }
  /// What the other launchers have yet to be told.
  std::vector<Fields> take_news() { return std::exchange(news_, {}); }
  Programs& programs() { return programs_; }
  const Programs& programs() const { return programs_; }
  /// A rank ended by itself, with this wait status.
  void note_exit(int rank, int status);
  /// An error from another node or the launcher.
  void note_error(const std::string& message);
  /// An error from `reporter`. The rank and the node at fault are -1 if it names none.
  void note_report(int reporter, const std::string& message, int rank, int node);
  /// An error from a Bootstrap of the program's own. It counts only if the rank exits with 0, and
  /// blames no node, since that job may have other numbers.
  void note_own_report(int rank, const std::string& message) {
    own_reports_.try_emplace(rank, message);
  }
  /// The rank has destroyed a Job that had failed. Its Bootstrap says whether that counts.
  void note_failed_job(int rank) { ++failed_jobs_[rank]; }
  /// A rank's error was that some node went unheard.
  void note_unheard_node() { has_unheard_node_ = true; }
  /// A rank's error was that some rank aborted the job.
  void note_abort() { was_given_up_ = true; }
  /// The rank has called MPI_Init, perhaps in a program after the one that formed its last Job.
  void note_mpi_init(int rank, bool is_later_program);
  void note_mpi_finalize(int rank);
  /// As in detail::promise_own_ending.
  void note_own_ending(int rank) { end_themselves_.insert(rank); }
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
  /// The launcher has got SIGINT or the like.
  void note_interrupt(int signal);
  /// The rank gets that signal.
  void note_told_to_end(int rank);
  /// The launcher had to end a rank.
  void note_straggler(int rank);
  /// All ranks here are gone. A run that was cut short fails, even if they exited with 0.
  void note_end_of_ranks();

  /// How the run has ended here. `is_on_trial` is as in EndFacts.
  RunEnd end(bool is_on_trial = false) const;
  /// Whether every Job of the rank's last `program` has run to its end, and it has exited with 0.
  /// If none has formed since the last question, MPI_Finalize counts unless a failure is known.
  std::optional<bool> ask_whether_finished(int rank, pid_t program);
  /// Whether a rank waits in leave for the disk, and so makes no step.
  bool is_a_rank_leaving() const { return !leaving_.empty(); }

  /// Whether a rank has died of SIGINT or SIGTERM, which somebody must have sent.
  bool a_rank_was_interrupted() const { return a_rank_was_interrupted_; }
  /// Whether all other ranks here have left their last job in good order, however they then exited.
  bool have_all_left_but(int ranks) const { return std::ssize(have_left_) == ranks_ - ranks; }
  /// Whether a Job has left in good order, but after a signal to end.
  bool was_a_job_cut_short() const { return was_a_job_cut_short_; }
  bool has_lost_output() const { return has_lost_output_; }
  /// Where the failure seems to have begun, or -1.
  int blamed_node() const { return blamed_node_; }
  /// The node whose lack of memory seems to have made the ranks here give up, or -1.
  int short_node() const;
  /// Whether a rank has chosen to end the job, and surely knew of no failure then.
  bool was_given_up() const { return was_given_up_; }
  bool has_unheard_node() const { return has_unheard_node_; }
  /// Whether any rank here ever has.
  bool has_joined_a_job() const;
  bool is_in_a_job(int rank) const { return count_jobs(rank) > 0; }
  /// Only a Job of all ranks sees every fault.
  bool is_in_whole_job(int rank) const {
    return count_jobs(rank) > courses_.at(rank).open_partial_jobs;
  }
  /// Whether it has yet to finalize MPI, and only the launcher can end it there.
  bool is_in_mpi(int rank) const {
    return in_mpi_.contains(rank) && !end_themselves_.contains(rank);
  }
  bool is_past_mpi(int rank) const {
    return courses_.at(rank).finalized != 0 && !in_mpi_.contains(rank);
  }
  /// Whether that is in a later program, or in one that has left the rank out of its Job.
  bool is_in_mpi_beside_jobs(int rank) const;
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

  /// A rank's MPI programs count from 1, alike on all ranks.
  struct Course {
    std::uint64_t program = 0;
    std::uint64_t finalized = 0;
    std::optional<std::uint64_t> at_last_job;  ///< What `program` was then.
    std::uint64_t partial_jobs = 0;
    int open_partial_jobs = 0;
  };

  /// Whether the rank was outside the last partial job, which has left, and has finalized its MPI.
  bool has_served(int rank) const;
  /// Whether it is in a later program's MPI, which has formed no Job.
  bool is_in_later_mpi(int rank) const {
    return in_later_mpi_.contains(rank) || (in_mpi_.contains(rank) && has_served(rank));
  }
  Tally tally(int rank, Witness witness) const;
  int count_jobs(int rank) const;

  const JobLayout& layout_;
  int ranks_;
  std::string cause_;
  int exit_status_ = 1;
  int at_fault_ = -1;
  int interrupt_ = 0;
  int blamed_node_ = -1;
  Shortage shortage_;
  std::set<int> have_reported_;
  std::map<int, std::string> own_reports_;  ///< By rank.
  std::map<int, int> failed_jobs_;          ///< By rank.
  bool has_given_up_ = false;  ///< A rank exited or aborted before it knew of a failure.
  bool was_given_up_ = false;
  std::set<int> ended_alone_;  ///< Nodes where a rank surely knew of none when it ended.
  bool a_rank_was_interrupted_ = false;
  bool has_bad_exit_ = false;
  bool has_unheard_node_ = false;
  std::set<int> have_left_;
  std::set<int> leaving_;
  std::set<int> voting_;                ///< Ranks that may have left, as far as the others know.
  std::map<int, RunEnd> program_ends_;  ///< By rank, the worst of its last program's Jobs.
  std::set<int> told_to_end_;
  std::set<int> have_formed_since_asking_;
  std::set<int> have_finalized_since_asking_;
  bool was_a_job_cut_short_ = false;
  bool has_lost_output_ = false;
  Programs programs_;
  std::map<int, Course> courses_;  ///< By rank.
  PartialJob partial_job_;
  std::vector<Fields> news_;
  std::set<int> in_mpi_;
  std::set<int> in_later_mpi_;
  std::set<int> left_within_mpi_;  ///< They have left a Job, and have yet to finalize.
  std::set<int> end_themselves_;
  std::set<int> aborting_;
  std::map<std::pair<int, Witness>, Tally> tallies_;  ///< By rank.
  std::set<int> stragglers_;
};

}  // namespace landfall
