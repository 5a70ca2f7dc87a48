#include "launcher/restart/run_ties.hpp"

#include <algorithm>
#include <tuple>

namespace landfall {

Badge::Stage RunTies::stage() const {
  if (self_.run == 0) return Badge::Stage::forming;
  return self_.phase < LauncherPhase::done && budget_.may_restart() ? Badge::Stage::open
                                                                    : Badge::Stage::closed;
}

/// Returns whether the sender is in another run with the same id.
bool RunTies::turn_away(const Status& status) {
  if (status.run == 0 || (self_.run != 0 ? status.run == self_.run : status.run != ended_run_))
    return false;
  roster_.dismiss(status.id());
  // To give up would put a loop of runs on this machine ahead of those on the others.
  if (self_.run == 0) state_.waiting_since = other_run_at_.emplace(state_.awake);
  return true;
}

void RunTies::note_outsider(const Badge& outsider) {
  if (outsider.launcher >= state_.launchers()) return;
  // A machine that has begun its loop of runs again is on its way to this one.
  const auto last = outsiders_.find(outsider.launcher);
  if (last != outsiders_.end() && last->second.badge.run.precedes(outsider.run) &&
      outsider.run.precedes(run_id_))
    state_.hold_wait();
  outsiders_[outsider.launcher] = {outsider, state_.awake};
  if (self_.run == 0 && outsider.has_begun())
    state_.waiting_since = other_run_at_.emplace(state_.awake);
}

std::string RunTies::tell_of_outsider() const {
  return outsiders_.empty() ? ""
                            : "; " + describe_outsider(outsiders_.begin()->second.badge, run_id_);
}

/// A launcher that has gone on to a later run, so that this one can never begin, or null. A run
/// that is under way may still need this launcher, so its members get time to be heard.
const Badge* RunTies::overtaker() const {
  if (self_.run != 0) return nullptr;
  std::set<int> heard;
  for (const Peer* each : roster_.present()) {
    if (each->status.run != 0 || each->status.phase != LauncherPhase::idle) return nullptr;
    if (!outsiders_.empty()) heard.insert(each->status.launcher);
  }
  const Badge* found = nullptr;
  for (const auto& [launcher, outsider] : outsiders_) {
    if (state_.awake - outsider.heard_at < rules_.silence && heard.insert(launcher).second &&
        outsider.badge.has_overtaken(run_id_)) {
      found = &outsider.badge;
    }
  }
  return std::ssize(heard) == state_.launchers() || state_.awake >= kSettling ? found : nullptr;
}

/// Whether a whole job's launchers have given way to another run, which may be waiting for this
/// machine. Too few are left for an attempt.
bool RunTies::is_left_over() const {
  const auto given_way = std::ranges::count_if(
      outsiders_, [&](const auto& each) { return roster_.best(each.first).is_gone; });
  // A stand-in hears of few. If it is a spare, it takes no checkpoint with it.
  const bool goes_early =
      self_.role == Role::stand_in && self_.history.ballot < self_.newest_ballot &&
      given_way >= roster_.succession().standing() && given_way > rules_.spares + rules_.slack;
  return self_.run != 0 && (given_way >= rules_.places || goes_early);
}

/// The twins decide it between them, by one order, so that they never both leave.
bool RunTies::gives_way() const {
  if (self_.run != 0 || self_.phase != LauncherPhase::idle) return false;
  for (const auto& [id, peer] : entries_of(roster_.all(), self_.launcher)) {
    const Status& twin = peer.status;
    if (!peer.is_present || id == self_.id() || twin.is_leaving) continue;
    const bool is_first = twin.run == 0 && twin.heard_of_run == 0 && self_.heard_of_run == 0;
    if (is_first && std::tuple(!twin.has_lost_name, twin.vote.run != 0, twin.incarnation) >
                        std::tuple(!self_.has_lost_name, self_.vote.run != 0, self_.incarnation)) {
      return true;
    }
    if (twin.run != 0 && !self_.vouches && self_.vote.run != twin.run) return true;
  }
  return false;
}

bool RunTies::lacks_the_disk() const {
  if (self_.run != 0 || rules_.has_disk) return false;
  // Unless that run may restart, this launcher may be early for the next one.
  return std::ranges::any_of(roster_.all(), [](const auto& each) {
    const Status& status = each.second.status;
    return each.second.is_present && status.all_have_disk && status.phase < LauncherPhase::done &&
           !status.is_leaving && status.vote.ran != 0 && status.vote.ran == status.newest_ballot;
  });
}

/// Only an outcome ends a run. Others may go on without a launcher that gives up, even unheard.
void RunTies::remember_run(const Status& peer) {
  if (has_outcome(peer.phase)) {
    if (peer.run == self_.heard_of_run) self_.heard_of_run = 0;
    if (self_.run == 0 && peer.run != 0) ended_run_ = peer.run;
    return;
  }
  // These keep no job going, and this launcher may be early for the next one.
  if (peer.phase == LauncherPhase::left || peer.phase == LauncherPhase::done) return;
  if ((peer.caught_up || !peer.inherited_histories.empty()) && self_.heard_of_run == 0) {
    self_.heard_of_run = peer.run;
    state_.has_news = true;
  }
}

void RunTies::heed_ending(const Status& peer, bool knew_it) {
  // A launcher that has not seen the job run may belong to the next one.
  const bool is_our_run = peer.run == self_.run ? self_.run != 0 || knew_it
                                                : peer.tag != 0 && peer.tag == self_.history.tag;
  if (!is_our_run) return;
  // Launchers that return to a run are spares, so one does not end the others.
  if (self_.run == 0 && peer.ballot == 0 && state_.knows_of_a_run()) return;
  // One that has been replaced speaks only of an attempt that is past.
  if (peer.ballot < self_.newest_ballot) return;
  if (self_.run != 0 && peer.interrupted && !self_.interrupted) {
    self_.interrupted = state_.has_news = true;
    if (self_.phase == LauncherPhase::idle) self_.cause = peer.cause;
  }
  if (!has_outcome(peer.phase)) return;
  state_.job_has_failed = peer.phase == LauncherPhase::failed;
  if (state_.job_has_failed && self_.has_ranks()) return state_.note_failure(peer.cause);
  self_.ballot = std::max(self_.ballot, peer.ballot);
  state_.end(peer.phase, peer.cause);
}

/// A member's last word may not reach every launcher that waits for it.
void RunTies::tell_who_knows() {
  const auto knows = [&](const Member& each) {
    return has_outcome(roster_[each.id()].status.phase);
  };
  const auto says_so = [&](const auto& each) {
    const Status& status = each.second.status;
    return status.outlook.members_know && status.history.tag == self_.history.tag;
  };
  if (self_.outlook.members_know || state_.last_members.empty()) return;
  if (std::ranges::all_of(state_.last_members, knows) ||
      std::ranges::any_of(roster_.all(), says_so))
    self_.outlook.members_know = state_.has_news = true;
}

}  // namespace landfall
