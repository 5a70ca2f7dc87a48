#include "launcher/outcome.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>

#include "launcher/keeper.hpp"
#include "settings/units.hpp"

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

bool Outcome::is_in_a_job(int rank) const {
  const Tally one = tally(rank, Witness::bootstrap);
  const Tally other = tally(rank, Witness::job);
  return std::max(one.joins, other.joins) > std::max(one.leaves, other.leaves);
}

bool Outcome::has_joined_a_job() const {
  return std::ranges::any_of(tallies_, [](const auto& entry) {
    return entry.first.second == Witness::job && entry.second.joins > 0;
  });
}

void Outcome::note_leave(int rank, Witness witness) {
  ++tallies_[{rank, witness}].leaves;
  if (!is_in_a_job(rank)) have_left_.insert(rank);
}

void Outcome::note_exit(int rank, int status) {
  const auto [joins, leaves] = tally(rank, Witness::bootstrap);
  // A shell reports a signal as an exit status.
  const int code = WIFEXITED(status) ? WEXITSTATUS(status) : kSignalStatus + WTERMSIG(status);
  const bool is_bad = status != 0 || joins > leaves || is_in_mpi(rank);
  if (!failed() && is_bad) blame(layout_.node_of(rank));
  if (is_bad && !have_reported_.contains(rank)) {
    has_given_up_ |= !is_crash(code);
    // A Bootstrap of the program's own reports nothing, but an MPI program's halts count.
    const bool would_report = joins > 0 || is_in_mpi(rank);
    if (would_report) ended_alone_.insert(layout_.node_of(rank));
    was_given_up_ |= would_report && !is_crash(code);
  }
  if (status == 0) {
    if (joins > leaves) note_error(layout_.name_rank(rank) + " exited without leaving the job");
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

void Outcome::note_straggler(int rank) {
  note_error(layout_.name_rank(rank) + " did not exit");
  const auto place = std::ranges::lower_bound(stragglers_, rank);
  if (place == stragglers_.end() || *place != rank) stragglers_.insert(place, rank);
}

std::string Outcome::summary() const {
  std::string line = "job failed: " + cause_;
  if (!stragglers_.empty()) {
    line += fmt::format("; the launcher had to end {}", name_all("rank", stragglers_));
  }
  return line;
}

std::string Outcome::describe_exit(int rank, int status) const {
  const std::string name = layout_.name_rank(rank);
  if (WIFEXITED(status)) return fmt::format("{} exited with status {}", name, WEXITSTATUS(status));
  return fmt::format("{} was killed by {}", name, signal_name(WTERMSIG(status)));
}

}  // namespace landfall
