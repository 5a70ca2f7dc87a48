// How a Supervisor ends its ranks.

#include <algorithm>

#include "launcher/supervisor.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

/// For a rank that is stopped or has never joined, and so has no error to handle.
constexpr Duration kShortGrace = 5s;
/// Enough to print an error. The latest comes 4.75 s after a fault, so the job still ends in 5 s.
constexpr Duration kMpiGrace = 250ms;
/// Takes the place of kShortGrace before a restart, which every other node is waiting for.
constexpr Duration kGraceBeforeRestart = 100ms;

}  // namespace

void Supervisor::expect_restart(Time now) {
  next_sweep_ = std::min(next_sweep_, now + kGraceBeforeRestart);
  end_of_finalized_ = std::min(end_of_finalized_, now + kGraceBeforeRestart);
}

void Supervisor::kill_ranks(Time now) {
  kills_ranks_ = true;
  begin_ending(now, 0s);
}

bool Supervisor::kill_at_once(Time now, bool with_helpers) {
  const std::vector<Process> helpers = find_helpers(ProcessTable(), killed_);
  const bool has_any = with_helpers ? !helpers.empty() : !running_.empty();
  if (!has_any) return false;
  // Stopped first, so that no filter sees the end of its input, and flushes.
  for (const int signal : {SIGSTOP, SIGKILL}) {
    for (const Process& each : helpers) {
      if (with_helpers) ::kill(each.pid, signal);
    }
  }
  fail("this node is out of touch with the other launchers");
  kill_ranks(now);
  end_stragglers(now);
  return true;
}

void Supervisor::begin_ending(Time now, Duration allowance) {
  end_of_grace_ = std::min(end_of_grace_, now + allowance);
  next_sweep_ = std::min({next_sweep_, end_of_grace_, now + kShortGrace});
  end_of_finalized_ = std::min(end_of_finalized_, now + kShortGrace);
}

/// A rank that waits inside MPI for a lost one never returns, and cannot be told from one that
/// handles its error. So MPI programs get a long grace only if the user asks for it.
void Supervisor::begin_ending_mpi(Time now) {
  const auto uses_mpi = [&](const auto& entry) { return outcome_.is_in_mpi(entry.second.number); };
  const auto awaits_error = [&](const auto& entry) {
    return outcome_.is_in_whole_job(entry.second.number) && !outcome_.has_report();
  };
  if (std::ranges::none_of(running_, uses_mpi)) return;
  Time end = now + (environment_value("LANDFALL_GRACE") ? settings_.grace : kMpiGrace);
  if (std::ranges::any_of(running_, awaits_error)) end += time_for_errors();
  if (end >= end_of_mpi_) return;
  end_of_mpi_ = end;
  next_sweep_ = std::min(next_sweep_, end);
}

/// The program and the wrappers around it, outermost first, so that no script goes on to its next
/// command. Filters hold output that a restart does not repeat, and end when their input does.
std::vector<pid_t> Supervisor::find_program(pid_t pid, const Rank& rank,
                                            const ProcessTable& table) const {
  const pid_t joined = pmi_ && outcome_.is_in_mpi_beside_jobs(rank.number)
                           ? find_mpi_program(table.family(pid), find_callers(pmi_->ports()))
                           : gather_.joined_process(rank.number);
  const pid_t program = table.is_in_family(pid, joined) ? joined : pid;
  std::vector<pid_t> found;
  for (const Process& each : table.family(pid)) {
    if (joined == 0 || each.pid == program ||
        (table.is_in_family(each.pid, program) && !reads_from(each.pid, program)))
      found.push_back(each.pid);
  }
  return found;
}

void Supervisor::end_stragglers(Time now) {
  const ProcessTable table;
  std::vector<pid_t> killed;
  for (auto& [pid, rank] : running_) {
    const bool stopped = now >= all_awake_at_ && any_stopped(table.family(pid));
    // This sweep may be early, for a rank that was within MPI at the failure.
    const bool may_write_results = outcome_.is_past_mpi(rank.number) && now < end_of_finalized_;
    const bool unaware =
        interrupted_at_ == kNever && gather_.joined_process(rank.number) == 0 && !may_write_results;
    const Time end =
        std::min(end_of_grace_, outcome_.is_in_mpi(rank.number) ? end_of_mpi_ : kNever);
    const bool may_be_suspended = interrupted_at_ != kNever && !outcome_.failed();
    if ((!stopped || may_be_suspended) && !unaware && now < end) continue;

    const bool kill =
        stopped || kills_ranks_ || (rank.told_to_end && now >= *rank.told_to_end + kTermToKill);
    if (rank.told_to_end && !kill) continue;
    rank.told_to_end = rank.told_to_end.value_or(now);
    gather_.board().tell_to_end();
    for (const pid_t each : find_program(pid, rank, table)) {
      ::kill(each, kill ? SIGKILL : SIGTERM);
      if (kill) killed_.insert(each);
    }
    outcome_.note_straggler(rank.number);
    if (kill) killed.push_back(pid);
  }
  // A rank that is stuck in the kernel is never reaped. It goes the way of other leftovers.
  for (const pid_t pid : killed)
    gather_.close(outcome_.describe_exit(running_.extract(pid).mapped().number, SIGKILL));
  next_sweep_ = std::min(now + kSweepInterval, end_of_mpi_ > now ? end_of_mpi_ : kNever);
}

}  // namespace landfall
