// How a Supervisor finds the faults that no engine can see.

#include <fmt/format.h>

#include <algorithm>

#include "base/format.hpp"
#include "launcher/supervisor.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMachineLookInterval = 100ms;
/// From the limit for a silent machine until ranks that wait in MPI have ended, with some slack.
constexpr Duration kTimeToEndMpi = 750ms;
/// In silence limits. Far more than a harmless pause or cut.
constexpr int kPatienceWithLostJob = 4;

}  // namespace

bool Supervisor::is_held(pid_t pid, Rank& rank, const ProcessTable& table) const {
  // A program that has joined is the rank. Its helpers may be stopped for their own reasons.
  const pid_t joined = gather_.joined_process(rank.number);
  if (joined == 0) return any_stopped(table.family(pid));
  if (table.family(joined).front().stopped) return true;
  // No state tells a frozen process from one that sleeps, or a debugger from strace. But in a job,
  // a thread wakes for each heartbeat.
  const std::uint64_t switches = count_context_switches(joined);
  return std::exchange(rank.context_switches, switches) == switches && switches != 0 &&
         outcome_.is_in_a_job(rank.number);
}

/// It may wait in MPI for a rank that no engine of its own watches.
bool Supervisor::is_unwatched(const Rank& rank) const {
  return outcome_.is_in_mpi(rank.number) && !outcome_.is_in_whole_job(rank.number);
}

/// The other ranks would wait for it in MPI's calls, which have no deadline.
void Supervisor::look_for_stopped_mpi(Time now) {
  std::map<int, pid_t> roots;
  std::vector<pid_t> in_jobs;
  const bool looks = !is_paused_ && !outcome_.failed();
  for (const auto& [pid, rank] : running_) {
    if (looks && is_unwatched(rank)) roots[rank.number] = pid;
    if (outcome_.is_in_a_job(rank.number)) in_jobs.push_back(gather_.joined_process(rank.number));
  }
  if (!roots.empty() && is_stopped(::getppid())) roots.clear();
  // A suspended job has no limit. If it runs on elsewhere, its engines end it.
  const bool is_suspended =
      !roots.empty() && !in_jobs.empty() && std::ranges::all_of(in_jobs, is_stopped);
  next_mpi_look_ = roots.empty() ? next_look_ : now + StoppedRanks::kLookPeriod;
  if (!pmi_) return;
  if (const auto found = stopped_ranks_.look(
          roots, pmi_->ports(), time_for_errors() - kTimeToEndMpi - StoppedRanks::kLookPeriod,
          is_suspended ? Duration::max()
                       : std::max(settings_.startup_timeout, settings_.silence))) {
    fail(fmt::format("{} uses MPI, and has been stopped for {}",
                     launch_.layout.name_rank(found->rank), format_duration(found->limit)));
  }
}

/// The limit is 4.25 s by default. TCP may be silent for 4 s around a harmless cut of 2 s.
void Supervisor::look_for_lost_mpi(Time now) {
  const Duration limit = time_for_errors() - kTimeToEndMpi;
  next_machine_look_ = now + kLookInterval;
  if (!launch_.seat || outcome_.failed()) return;
  const auto rank =
      std::ranges::find_if(running_, [&](const auto& each) { return is_unwatched(each.second); });
  if (rank == running_.end()) return;
  next_machine_look_ = now + kMachineLookInterval;
  if (const std::optional<int> node = rendezvous_.silent_node(limit)) {
    fail(fmt::format("rank {} uses MPI, and the machine of node {} does not answer",
                     rank->second.number, *node));
  }
}

/// An engine whose ranks are all stopped, and that hears nobody, waits: the whole job may be
/// suspended. But then the other machines would still answer.
void Supervisor::look_for_lost_job(Time now) {
  const Time since = std::min(std::exchange(lost_since_, kNever), now);
  // A launcher that has just woken knows nothing of the meantime, and has yet to call again.
  const bool has_slept = now > std::exchange(next_look_, now + kLookInterval) + kLookInterval;
  if (has_slept || is_paused_ || outcome_.failed() || !launch_.seat) return;
  const std::optional<int> node = rendezvous_.unreachable_node();
  if (!node) return;
  const ProcessTable table;
  for (auto& [pid, rank] : running_) {
    if (!is_unwatched(rank) && !is_held(pid, rank, table)) continue;
    lost_since_ = since;
    if (now - since < kPatienceWithLostJob * settings_.silence) return;
    return fail(fmt::format("rank {} {}, and the machine of node {} does not answer", rank.number,
                            is_unwatched(rank) ? "uses MPI" : "is stopped", *node));
  }
}

}  // namespace landfall
