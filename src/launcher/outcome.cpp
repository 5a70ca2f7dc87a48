#include "launcher/outcome.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "base/format.hpp"
#include "launcher/keeper.hpp"

namespace landfall {
namespace {

constexpr int kSignalStatus = 128;

/// No program chooses these as its way to give up. An uncaught exception ends in SIGABRT.
bool is_crash(int code) {
  const std::array signals = {SIGKILL, SIGSEGV, SIGBUS, SIGILL, SIGFPE};
  return std::ranges::count(signals, code - kSignalStatus) != 0;
}

}  // namespace

Outcome::Tally Outcome::tally(int rank, Witness witness) const {
  const auto found = tallies_.find({rank, witness});
  return found == tallies_.end() ? Tally{} : found->second;
}

int Outcome::count_jobs(int rank) const {
  const Tally one = tally(rank, Witness::bootstrap);
  const Tally other = tally(rank, Witness::job);
  return std::max(one.joins, other.joins) - std::max(one.leaves, other.leaves);
}

bool Outcome::has_joined_a_job() const {
  return std::ranges::any_of(tallies_, [](const auto& entry) {
    return entry.first.second == Witness::job && entry.second.joins > 0;
  });
}

void Outcome::note_gather(int rank) {
  have_left_.erase(rank);
  voting_.erase(rank);
  in_later_mpi_.erase(rank);
  have_formed_since_asking_.insert(rank);
  courses_[rank].at_last_job = courses_[rank].program;
}

void Outcome::note_next_program(int rank) {
  program_ends_.erase(rank);
  end_themselves_.erase(rank);
}

void Outcome::note_job_end(int rank, RunEnd end) {
  leaving_.insert(rank);
  end_themselves_.erase(rank);
  program_ends_[rank] = std::max(program_ends_[rank], end);
  // The ranks know better whether a signal came before they began to leave.
  told_to_end_.erase(rank);
  was_a_job_cut_short_ |= end == RunEnd::cut_short;
}

void Outcome::note_lost_output(const std::string& reason) {
  has_lost_output_ = true;
  note_error(reason);
}

void Outcome::note_last_vote(int rank) {
  if (count_jobs(rank) == 1) voting_.insert(rank);
}

void Outcome::note_mpi_init(int rank, bool is_later_program) {
  in_mpi_.insert(rank);
  ++courses_[rank].program;
  if (is_later_program) in_later_mpi_.insert(rank);
}

void Outcome::note_mpi_finalize(int rank) {
  in_later_mpi_.erase(rank);
  if (in_mpi_.erase(rank) != 0) have_finalized_since_asking_.insert(rank);
  left_within_mpi_.erase(rank);
  courses_[rank].finalized = courses_[rank].program;
}

void Outcome::note_leave(int rank, Witness witness) {
  leaving_.erase(rank);
  voting_.erase(rank);
  if (is_in_mpi(rank)) left_within_mpi_.insert(rank);
  ++tallies_[{rank, witness}].leaves;
  if (!is_in_a_job(rank)) have_left_.insert(rank);
}

void Outcome::note_partial_job(int rank, bool has_left) {
  Course& course = courses_[rank];
  if (!has_left) ++course.partial_jobs;
  course.open_partial_jobs += has_left ? -1 : 1;
  const PartialJob job{course.program, course.partial_jobs,
                       has_left ? PartialJob::left : PartialJob::joined};
  if (job <= partial_job_) return;
  partial_job_ = job;
  news_.push_back({message::kPartialJob, std::to_string(job.program), std::to_string(job.number),
                   std::to_string(job.stage)});
}

bool Outcome::has_served(int rank) const {
  if (partial_job_.stage == PartialJob::joined || have_reported_.contains(rank)) return false;
  const Course& course = courses_.at(rank);
  return course.at_last_job < partial_job_.program && course.finalized >= partial_job_.program;
}

bool Outcome::is_in_mpi_beside_jobs(int rank) const {
  return is_in_later_mpi(rank) ||
         (in_mpi_.contains(rank) && partial_job_.number > 0 && !courses_.at(rank).at_last_job);
}

void Outcome::note_exit(int rank, int status) {
  const auto [joins, leaves] = tally(rank, Witness::bootstrap);
  // A PE's global exit ends the job of its preload too.
  const bool has_not_left =
      joins > leaves || (count_jobs(rank) > failed_jobs_[rank] && !end_themselves_.contains(rank));
  const int code = status_for_shell(status);
  const bool is_bad = status != 0 || has_not_left || is_in_mpi(rank);
  if (!failed() && is_bad) blame(layout_.node_of(rank));
  if (is_bad && !have_reported_.contains(rank)) {
    has_given_up_ |= !is_crash(code);
    // A Bootstrap of the program's own reports nothing, but an MPI program's halts count.
    const bool would_report = joins > 0 || is_in_mpi(rank);
    if (would_report) ended_alone_.insert(layout_.node_of(rank));
    was_given_up_ |= would_report && !is_crash(code);
  }
  if (status == 0) {
    if (own_reports_.contains(rank)) note_error(own_reports_.at(rank));
    if (has_not_left) note_error(layout_.name_rank(rank) + " exited without leaving the job");
    if (is_in_mpi(rank)) note_error(layout_.name_rank(rank) + " exited without MPI_Finalize");
    return;
  }
  has_bad_exit_ = true;
  a_rank_was_interrupted_ |= code == kSignalStatus + SIGINT || code == kSignalStatus + SIGTERM;
  if (!failed()) {
    note_error(describe_exit(rank, status));
  } else if (rank == at_fault_) {
    cause_ += "; " + describe_exit(rank, status);
  } else {
    return;
  }
  if (interrupt_ == 0) exit_status_ = code;
}

void Outcome::note_report(int reporter, const std::string& message, int rank, int node) {
  have_left_.erase(reporter);
  have_reported_.insert(reporter);
  has_given_up_ |= rank == reporter;
  if (rank >= 0 && rank < layout_.ranks()) blame(layout_.node_of(rank));
  if (node >= 0 && node < layout_.nodes()) blame(node);
  // Also if another launcher's word of the failure came first.
  if (!has_bad_exit_ && at_fault_ < 0) at_fault_ = rank;
  if (failed()) return;
  blame(layout_.node_of(reporter));
  note_error(message);
}

void Outcome::note_mpi_abort(int rank, int status) {
  aborting_.insert(rank);
  if (!have_reported_.contains(rank)) {
    has_given_up_ = was_given_up_ = true;
    ended_alone_.insert(layout_.node_of(rank));
  }
  if (failed()) return;
  blame(layout_.node_of(rank));
  note_error(fmt::format("{} called MPI_Abort with status {}", layout_.name_rank(rank), status));
  if (interrupt_ == 0) exit_status_ = std::max(status, 1);
}

void Outcome::blame(int node) {
  if (blamed_node_ < 0) blamed_node_ = node;
}

/// Every rank learns of a shortage, so one that is fatal ends the short node's ranks too. Where
/// they went on until a call failed, only the way in which the first rank ended can tell.
int Outcome::short_node() const {
  const bool is_cause =
      ended_alone_.contains(shortage_.node) || (has_given_up_ && !shortage_.was_outlived);
  return is_cause ? shortage_.node : -1;
}

void Outcome::note_error(const std::string& message) {
  if (failed()) return;
  cause_ = message.empty() ? "an error without a message" : message;
  if (interrupt_ == 0) return;
  // Another launcher's cause may say so already.
  const std::string prefix = fmt::format("interrupted by {}: ", signal_name(interrupt_));
  if (!cause_.starts_with(prefix)) cause_.insert(0, prefix);
  exit_status_ = kSignalStatus + interrupt_;
}

void Outcome::note_interrupt(int signal) {
  if (!failed() && interrupt_ == 0) interrupt_ = signal;
}

void Outcome::note_told_to_end(int rank) {
  const bool is_done =
      have_left_.contains(rank) && is_in_mpi(rank) == left_within_mpi_.contains(rank);
  if (!is_done && !leaving_.contains(rank)) told_to_end_.insert(rank);
}

void Outcome::note_end_of_ranks() {
  if (!failed() && end() == RunEnd::cut_short)
    note_error("the ranks were told to end before they had finished");
  programs_.look();
  if (const std::optional<int> rank = programs_.find_hidden_failure()) {
    note_error("the script of " + layout_.name_rank(*rank) +
               " has exited with 0, but its program has not been seen to reach the end of exit(0)");
  }
}

RunEnd Outcome::end(bool is_on_trial) const {
  const bool is_marked = programs_.has_a_job_stopped();
  // One that has died after its last vote counts as having left. If that vote has failed, the
  // other ranks say so, here or to their own launchers.
  const auto others = std::ranges::count_if(courses_, [&](const auto& each) {
    return voting_.contains(each.first) ||
           (!have_left_.contains(each.first) && has_served(each.first));
  });
  const auto is_later = [&](int rank) { return is_in_later_mpi(rank); };
  // A shutdown signals the ranks too, which may have stopped before the launcher could tell them.
  return judge_end({.have_left = have_all_left_but(static_cast<int>(others)),
                    .is_marked_unfinished = is_marked,
                    .was_told_to_end = was_a_job_cut_short_ || !told_to_end_.empty() ||
                                       (is_marked && interrupt_ != 0),
                    .has_failed = failed(),
                    .is_in_mpi = !std::ranges::all_of(in_mpi_, is_later),
                    .is_on_trial = is_on_trial});
}

std::optional<bool> Outcome::ask_whether_finished(int rank, pid_t program) {
  const bool has_finalized = have_finalized_since_asking_.erase(rank) != 0;
  if (have_formed_since_asking_.erase(rank) == 0) {
    if (interrupt_ != 0 || failed()) return false;
    return has_finalized ? std::optional(!programs_.has_mpi_program_failed(rank)) : std::nullopt;
  }
  programs_.look();
  const auto found = program_ends_.find(rank);
  return found != program_ends_.end() && found->second == RunEnd::finished &&
         have_left_.contains(rank) && programs_.has_succeeded(program);
}

void Outcome::note_straggler(int rank) {
  note_error(layout_.name_rank(rank) + " did not exit");
  stragglers_.insert(rank);
}

std::string Outcome::summary() const {
  if (stragglers_.empty()) return "job failed: " + cause_;
  return fmt::format("job failed: {}; the launcher had to end {}", cause_,
                     name_all("rank", {stragglers_.begin(), stragglers_.end()}));
}

std::string Outcome::describe_exit(int rank, int status) const {
  return layout_.name_rank(rank) + " " + describe_wait_status(status);
}

}  // namespace landfall
