// Which run a launcher belongs to, and whose endings it heeds.

#include <algorithm>
#include <tuple>
#include <utility>

#include "launcher/restart/attempt_agreement.hpp"

namespace landfall {
namespace {

bool has_outcome(LauncherPhase phase) {
  return phase == LauncherPhase::succeeded || phase == LauncherPhase::failed;
}

}  // namespace

Badge::Stage AttemptAgreement::stage() const {
  if (self_.run == 0) return Badge::Stage::forming;
  return self_.phase < LauncherPhase::done && may_restart() ? Badge::Stage::open
                                                            : Badge::Stage::closed;
}

bool AttemptAgreement::may_have_successor() const {
  int cancelled = 0;
  for (int launcher = 0; leaves_with_all_ && launcher < launchers(); ++launcher) {
    const Status& status = roster_.best(launcher).status;
    if (status.run == self_.run && is_final(status.phase) && status.knows_of_the_end()) ++cancelled;
  }
  if (cancelled == launchers()) return false;
  if (self_.phase != LauncherPhase::failed || !self_.interrupted) return !has_outcome(self_.phase);
  // An interrupt ends the job only for those that have heard of it.
  return std::ranges::any_of(last_members_, [&](const Member& each) {
    const Status& status = roster_[each.id()].status;
    return roster_.expects(each.id()) && !status.interrupted && !has_outcome(status.phase);
  });
}

/// Returns whether the sender is in another run with the same id.
bool AttemptAgreement::turn_away(const Status& status) {
  if (status.run == 0 || (self_.run != 0 ? status.run == self_.run : status.run != ended_run_))
    return false;
  roster_.dismiss(status.id());
  // To give up would put a loop of runs on this machine ahead of those on the others.
  if (self_.run == 0) waiting_since_ = other_run_at_.emplace(awake_);
  return true;
}

void AttemptAgreement::note_outsider(const Badge& outsider) {
  if (outsider.launcher >= launchers()) return;
  // A machine that has begun its loop of runs again is on its way to this one.
  const auto last = outsiders_.find(outsider.launcher);
  if (last != outsiders_.end() && last->second.badge.run.precedes(outsider.run) &&
      outsider.run.precedes(run_id_))
    hold_wait();
  outsiders_[outsider.launcher] = {outsider, awake_};
  if (self_.run == 0 && outsider.has_begun()) waiting_since_ = other_run_at_.emplace(awake_);
}

/// A launcher that has gone on to a later run, so that this one can never begin, or null. A run
/// that is under way may still need this launcher, so its members get time to be heard.
const Badge* AttemptAgreement::overtaker() const {
  if (self_.run != 0) return nullptr;
  std::set<int> heard;
  for (const Peer* each : roster_.present()) {
    if (each->status.run != 0 || each->status.phase != LauncherPhase::idle) return nullptr;
    if (!outsiders_.empty()) heard.insert(each->status.launcher);
  }
  const Badge* found = nullptr;
  for (const auto& [launcher, outsider] : outsiders_) {
    if (awake_ - outsider.heard_at < rules_.silence && heard.insert(launcher).second &&
        outsider.badge.has_overtaken(run_id_)) {
      found = &outsider.badge;
    }
  }
  return std::ssize(heard) == launchers() || awake_ >= kSettling ? found : nullptr;
}

/// Whether a whole job's launchers have given way to another run, which may be waiting for this
/// machine. Too few are left for an attempt.
bool AttemptAgreement::is_left_over() const {
  const auto given_way = std::ranges::count_if(
      outsiders_, [&](const auto& each) { return roster_.best(each.first).is_gone; });
  // A stand-in hears of few. If it is a spare, it takes no checkpoint with it.
  const bool goes_early = self_.role == Role::stand_in &&
                          self_.history.ballot < self_.newest_ballot &&
                          given_way >= roster_.succession().standing() && given_way > rules_.spares;
  return self_.run != 0 && (given_way >= rules_.places || goes_early);
}

/// The twins decide it between them, by one order, so that they never both leave.
bool AttemptAgreement::gives_way() const {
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

bool AttemptAgreement::lacks_the_disk() const {
  if (self_.run != 0 || rules_.has_disk) return false;
  // Unless that run may restart, this launcher may be early for the next one.
  return std::ranges::any_of(roster_.all(), [](const auto& each) {
    const Status& status = each.second.status;
    return each.second.is_present && status.all_have_disk && status.phase < LauncherPhase::done &&
           !status.is_leaving && status.vote.ran != 0 && status.vote.ran == status.newest_ballot;
  });
}

void AttemptAgreement::join_run(std::uint64_t run, const std::shared_ptr<const Roll>& roll) {
  if (std::exchange(self_.run, run) != run || roll->version() > self_.roll->version()) {
    self_.roll = roll;
    has_news_ = true;
  }
  vote_in(run);
  if (!self_.caught_up || self_.roll->electorates.size() != 1) return;
  // The operator's word was about the predecessor's vote, and must not cast a later successor's.
  const Voters& voters = self_.roll->electorates.front().voters;
  if (!voters.contains(self_.launcher) || voters.at(self_.launcher) == self_.vote.id)
    self_.vouches = false;
}

void AttemptAgreement::vote_in(std::uint64_t run) {
  if (self_.vote.run != run) self_.vote = {run, self_.incarnation};
  self_.vote.accepted = std::max(self_.vote.accepted, self_.ballot);
  self_.vote.started = std::max(self_.vote.started, self_.history.ballot);
}

void AttemptAgreement::inform_successor() {
  Vote& vote = self_.vote;
  const History& history = self_.history;
  if (history.ballot == 0) return;
  const bool may_be_finished =
      progress_ == RankProgress::left || history.has_succeeded || history.ranks_have_left;
  vote.ran = may_restart() && !may_be_finished ? history.ballot : 0;
  vote.restarts = history.restarts;
  vote.roll = self_.roll->version();
  const bool leaves_pair = self_.is_leaving && last_members_.size() == 2;
  vote.proxy = leaves_pair ? last_members_[1 - history.place].incarnation : 0;
}

/// A follower may have to take the word of coordinators that are as new as itself.
bool AttemptAgreement::knows_of_a_run() const {
  return self_.heard_of_run != 0 || std::ranges::any_of(roster_.present(), [](const Peer* each) {
           return each->status.heard_of_run != 0;
         });
}

/// Only an outcome ends a run. Others may go on without a launcher that gives up, even unheard.
void AttemptAgreement::remember_run(const Status& peer) {
  if (has_outcome(peer.phase)) {
    if (peer.run == self_.heard_of_run) self_.heard_of_run = 0;
    if (self_.run == 0 && peer.run != 0) ended_run_ = peer.run;
    return;
  }
  // These keep no job going, and this launcher may be early for the next one.
  if (peer.phase == LauncherPhase::left || peer.phase == LauncherPhase::done) return;
  if ((peer.caught_up || !peer.inherited_histories.empty()) && self_.heard_of_run == 0) {
    self_.heard_of_run = peer.run;
    has_news_ = true;
  }
}

/// A spare, or a launcher that has been replaced, gives up only for itself.
void AttemptAgreement::note_quitter(const Status& peer) {
  const std::uint64_t run = self_.known_run();
  if (self_.phase != LauncherPhase::idle || !peer.has_given_up() || peer.run != run) return;
  std::uint32_t newest = std::max(self_.newest_ballot, peer.newest_ballot);
  for (const auto& [id, each] : roster_.all()) {
    if (each.status.run == run) newest = std::max(newest, each.status.newest_ballot);
  }
  if (peer.history.ballot >= newest) quitter_ = Quitter{{peer.cause, peer.is_in_doubt}, awake_};
}

void AttemptAgreement::heed_ending(const Status& peer, bool knew_it) {
  // A launcher that has not seen the job run may belong to the next one.
  const bool is_our_run = peer.run == self_.run ? self_.run != 0 || knew_it
                                                : peer.tag != 0 && peer.tag == self_.history.tag;
  if (!is_our_run) return;
  // Launchers that return to a run are spares, so one does not end the others.
  if (self_.run == 0 && peer.ballot == 0 && knows_of_a_run()) return;
  // One that has been replaced speaks only of an attempt that is past.
  if (peer.ballot < self_.newest_ballot) return;
  if (self_.run != 0 && peer.interrupted && !self_.interrupted) {
    self_.interrupted = has_news_ = true;
    if (self_.phase == LauncherPhase::idle) self_.cause = peer.cause;
  }
  if (!has_outcome(peer.phase)) return;
  job_has_failed_ = peer.phase == LauncherPhase::failed;
  if (job_has_failed_ && self_.has_ranks()) return note_failure(peer.cause);
  self_.ballot = std::max(self_.ballot, peer.ballot);
  end(peer.phase, peer.cause);
}

/// A member's last word may not reach every launcher that waits for it.
void AttemptAgreement::tell_who_knows() {
  const auto knows = [&](const Member& each) {
    return has_outcome(roster_[each.id()].status.phase);
  };
  const auto says_so = [&](const auto& each) {
    const Status& status = each.second.status;
    return status.outlook.members_know && status.history.tag == self_.history.tag;
  };
  if (self_.outlook.members_know || last_members_.empty()) return;
  if (std::ranges::all_of(last_members_, knows) || std::ranges::any_of(roster_.all(), says_so))
    self_.outlook.members_know = has_news_ = true;
}

void AttemptAgreement::catch_up() {
  int running = 0;
  const Status* member = nullptr;
  const Status* introducer = nullptr;
  for (const auto& [id, each] : roster_.all()) {
    const Status& peer = each.status;
    // This launcher gave up on a plan, but another heard all its members accept it.
    const auto started = std::ranges::find(abandoned_, peer.history.tag, &AttemptPlan::tag);
    if (started != abandoned_.end()) {
      record_start(*started);
      if (self_.history.place == 0) excuse_attempt();
    }
    // A member's twin must not pass for a spare that the attempt has left out.
    if (!peer.is_well() || !each.is_present || peer.launcher == self_.launcher) continue;
    if (is_introduced_by(peer)) introducer = &peer;
    running = member != nullptr && member->tag == peer.tag ? running + 1 : 1;
    member = &peer;
  }
  // All ran it after this launcher started, so a former self was in no later attempt.
  if (introducer != nullptr) {
    member = introducer;
  } else if (running < rules_.places) {
    return;
  }
  if (member != nullptr) join_run(member->run, member->roll);
  self_.cause.clear();
  has_news_ |= !std::exchange(self_.caught_up, true);
}

}  // namespace landfall
