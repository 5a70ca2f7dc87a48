#include "launcher/restart/trace_keeper.hpp"

#include <algorithm>

namespace landfall {
namespace {

constexpr const char* kLostRun =
    "this run has had a checkpoint and does not begin afresh, but no launcher that held it came "
    "back";

}  // namespace

void TraceKeeper::note_stored(const Checkpoint& stored) {
  self_.trace.names.insert(stored.names.begin(), stored.names.end());
  self_.trace.has_folder |= stored.has_folder;
}

void TraceKeeper::hear_trace(const RunTrace& other) {
  RunTrace& trace = self_.trace;
  if (other.run != trace.run) return;
  trace.ended = std::max(trace.ended, other.ended);
  trace.names.insert(other.names.begin(), other.names.end());
  trace.has_folder |= other.has_folder;
}

/// They refuse at once, so this may be the first word of theirs that a spare gets.
void TraceKeeper::follow_refusal(const Status& peer) {
  if (self_.run == 0 && self_.phase == LauncherPhase::idle && !state_.knows_of_a_run() &&
      self_.trace.run != 0 && peer.trace.run == self_.trace.run && peer.cause.starts_with(kLostRun))
    state_.leave_with({peer.cause});
}

bool TraceKeeper::has_refused_lost_run() const { return self_.cause.starts_with(kLostRun); }

void TraceKeeper::keep_trace() {
  RunTrace& trace = self_.trace;
  if (self_.run == 0) return;
  if (trace.run != self_.run) trace = {self_.run};
  trace.ballot = std::max(trace.ballot, self_.newest_ballot);
  saw_first_attempt_ |= self_.newest_ballot == 1;
  note_stored(self_.history.stored);
  if (!is_final(self_.phase)) return;
  // One that was left out of an attempt gives up only for itself.
  if (self_.phase != LauncherPhase::left) {
    trace.ended = trace.ballot;
  } else if (self_.has_given_up() || leaving_.leaves_with_all() ||
             leaving_.last_checkpoint().exists()) {
    trace.ended = std::max(trace.ended, self_.known_ballot());
  }
}

/// Machines that have missed the end of the run learn of it from those that the next run meets.
bool TraceKeeper::leaves_trace() const {
  const RunTrace& trace = self_.trace;
  if (self_.run == 0) return !has_refused_lost_run();
  if (!trace.has_ended()) return true;
  const auto may_have_missed_it = [](const auto& each) {
    return !each.second.is_present && !each.second.status.knows_of_the_end();
  };
  return !trace.names.empty() &&
         (!saw_first_attempt_ || std::ranges::any_of(roster_.all(), may_have_missed_it));
}

/// Without a checkpoint that says so, only traces can tell.
bool TraceKeeper::has_disk(const Launchers& idle) const {
  if (rules_.has_disk) return true;
  if (const Checkpoint base = choose_base(idle); base.exists()) return base.has_folder;
  return std::ranges::any_of(idle, [](const Status* each) { return each->trace.has_folder; });
}

bool TraceKeeper::may_resume_without_some(const Launchers& idle) const {
  const RunTrace& own = self_.trace;
  if (rules_.slack == 0 || self_.run != 0 || own.has_ended() || own.names.empty() ||
      !own.has_folder)
    return false;
  std::set<int> successors;
  std::uint32_t last = 0;
  for (const Status* each : idle) {
    if (each->trace.run != own.run) continue;
    successors.insert(each->launcher);
    last = std::max(last, each->trace.ballot);
  }
  const auto was_member = [&](const Status* each) {
    return each->vote.run == own.run && each->vote.ran == last;
  };
  // A member of the last attempt that is not proved dead may have a newer checkpoint in memory.
  const auto members = std::ranges::count_if(idle, was_member);
  const bool are_all_dead =
      members > 0 && members >= (*std::ranges::find_if(idle, was_member))->vote.places;
  return std::ssize(successors) >= rules_.least_places() &&
         state_.awake - state_.waiting_since >= (are_all_dead ? kSettling : rules_.patience / 2);
}

/// `first` is a first plan, of launchers that have met none from an earlier attempt.
void TraceKeeper::heed_traces(Prospect& first) const {
  std::map<std::uint64_t, std::uint32_t> ended;
  for (const auto& [id, peer] : roster_.all()) {
    const RunTrace& trace = peer.status.trace;
    ended[trace.run] = std::max(ended[trace.run], trace.ended);
  }
  std::set<std::uint64_t> names;
  std::set<int> successors;
  bool has_folder = rules_.has_disk;
  for (const auto& [id, peer] : roster_.all()) {
    const RunTrace& trace = peer.status.trace;
    if (peer.status.run != 0 || trace.ballot <= ended[trace.run]) continue;
    names.insert(trace.names.begin(), trace.names.end());
    has_folder |= trace.has_folder;
    if (peer.status.vote.run == trace.run) successors.insert(id.launcher);
  }
  if (names.empty()) return;
  if (has_folder) {
    // The restore then fails if the folder has nothing.
    first.plan.value().base.names = names;
    return;
  }
  first = {.plan = {},
           .obstacle = kLostRun,
           .advice =
               "no launcher that held this run's checkpoint is heard. To begin afresh, give all a "
               "new --run-id",
           .is_final = std::ssize(successors) == state_.launchers()};
}

}  // namespace landfall
