// Which run a launcher belongs to, and whose endings it heeds.

#include <algorithm>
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
  if (self_.phase != LauncherPhase::failed || !self_.interrupted) return !has_outcome(self_.phase);
  // An interrupt ends the job only for those that have heard of it.
  return std::ranges::any_of(last_members_, [&](const Member& each) {
    const Status& status = status_of(each);
    return !status.interrupted && !has_outcome(status.phase);
  });
}

/// Returns whether the sender is in another run with the same id.
bool AttemptAgreement::turn_away(Peer& peer, const Status& status) {
  if (status.run == 0 || (self_.run != 0 ? status.run == self_.run : status.run != ended_run_))
    return false;
  peer.is_gone = true;
  if (self_.run != 0) return true;
  peer.status.reset();
  // To give up would put a loop of runs on this machine ahead of those on the others.
  waiting_since_ = awake_;
  return true;
}

void AttemptAgreement::note_outsider(const Badge& outsider) {
  if (outsider.launcher >= launchers()) return;
  peers_[outsider.launcher].outsider = outsider;
  peers_[outsider.launcher].outsider_heard_at = awake_;
  if (self_.run == 0 && outsider.has_begun()) waiting_since_ = awake_;
}

/// The launcher of another run that is heard in place of that one, or null.
const Badge* AttemptAgreement::outsider_at(int launcher) const {
  const Peer& peer = peers_[launcher];
  const bool is_heard = peer.outsider && awake_ - peer.outsider_heard_at < rules_.silence;
  return is_heard && !is_present(best_line(launcher)) ? &*peer.outsider : nullptr;
}

/// A launcher that has gone on to a later run, so that this one can never begin, or null. A run
/// that is under way may still need this launcher, so its members get time to be heard.
const Badge* AttemptAgreement::overtaker() const {
  if (self_.run != 0) return nullptr;
  const Badge* found = nullptr;
  bool hears_all = true;
  for (int launcher = 0; launcher < launchers(); ++launcher) {
    const int line = best_line(launcher);
    const Status& status = status_of(line);
    if (is_present(line) && (status.run != 0 || status.phase != LauncherPhase::idle))
      return nullptr;
    const Badge* outsider = outsider_at(launcher);
    if (outsider != nullptr && outsider->has_overtaken(run_id_)) found = outsider;
    hears_all &= is_present(line) || outsider != nullptr;
  }
  return hears_all || awake_ >= kSettling ? found : nullptr;
}

/// Whether a whole job's launchers have given way to another run, which may be waiting for this
/// machine. Too few are left for an attempt.
bool AttemptAgreement::is_left_over() const {
  int given_way = 0;
  for (int launcher = 0; launcher < launchers(); ++launcher) {
    if (peers_[best_line(launcher)].is_gone && peers_[launcher].outsider) ++given_way;
  }
  return self_.run != 0 && given_way >= rules_.places;
}

/// The twins decide it between them, by one order, so that they never both leave.
bool AttemptAgreement::gives_way() const {
  if (self_.run != 0 || self_.phase != LauncherPhase::idle) return false;
  for (int line = launchers(); line < std::ssize(peers_); ++line) {
    const Status& twin = status_of(line);
    if (!is_present(line) || twin.launcher != self_.launcher || twin.is_leaving) continue;
    const bool is_first = twin.run == 0 && twin.heard_of_run == 0 && self_.heard_of_run == 0;
    if (is_first && std::pair(twin.vote.run != 0, twin.incarnation) >
                        std::pair(self_.vote.run != 0, self_.incarnation)) {
      return true;
    }
    if (twin.run != 0 && !self_.vouches && self_.vote.run != twin.run) return true;
  }
  return false;
}

void AttemptAgreement::join_run(std::uint64_t run, const Roll& roll) {
  if (std::exchange(self_.run, run) != run || roll.version() > self_.roll.version()) {
    self_.roll = roll;
    has_news_ = true;
  }
  vote_in(run);
  if (!self_.caught_up || self_.roll.electorates.size() != 1) return;
  // The operator's word was about the predecessor's vote, and must not cast a later successor's.
  const Voters& voters = self_.roll.electorates.front().voters;
  if (!voters.contains(self_.launcher) || voters.at(self_.launcher) == self_.vote.id)
    self_.vouches = false;
}

void AttemptAgreement::vote_in(std::uint64_t run) {
  if (self_.vote.run != run) self_.vote = {run, self_.incarnation};
  self_.vote.accepted = std::max(self_.vote.accepted, self_.ballot);
  self_.vote.started = std::max(self_.vote.started, self_.history.ballot);
}

/// Only an outcome ends a run. Others may go on without a launcher that gives up, even unheard.
void AttemptAgreement::remember_run(const Status& peer) {
  if (has_outcome(peer.phase)) {
    if (peer.run == self_.heard_of_run) self_.heard_of_run = 0;
    if (self_.run == 0 && peer.run != 0) ended_run_ = peer.run;
    return;
  }
  // These keep no job going, and this launcher may be early for the next one.
  if (peer.phase == LauncherPhase::left || peer.phase == LauncherPhase::done || peer.is_leaving)
    return;
  if (peer.caught_up && self_.heard_of_run == 0) {
    self_.heard_of_run = peer.run;
    has_news_ = true;
  }
}

/// A spare, or a launcher that has been replaced, gives up only for itself.
void AttemptAgreement::note_quitter(const Status& peer) {
  const std::uint64_t run = self_.run != 0 ? self_.run : self_.heard_of_run;
  if (self_.phase != LauncherPhase::idle || !peer.has_given_up() || peer.run != run) return;
  std::uint32_t newest = std::max(self_.newest_ballot, peer.newest_ballot);
  for (const Peer& each : peers_) {
    if (each.status && each.status->run == run)
      newest = std::max(newest, each.status->newest_ballot);
  }
  if (peer.history.ballot >= newest) quitter_ = Quitter{peer.cause, peer.is_in_doubt, awake_};
}

void AttemptAgreement::heed_ending(const Status& peer, bool knew_it) {
  // A launcher that has not seen the job run may belong to the next one.
  const bool is_our_run = peer.run == self_.run ? self_.run != 0 || knew_it
                                                : peer.tag != 0 && peer.tag == self_.history.tag;
  if (!is_our_run) return;
  // One that has been replaced speaks only of an attempt that is past.
  if (peer.ballot < self_.newest_ballot) return;
  if (self_.run != 0 && peer.interrupted && !self_.interrupted) {
    self_.interrupted = has_news_ = true;
    if (self_.phase == LauncherPhase::idle) self_.cause = peer.cause;
  }
  if (!has_outcome(peer.phase)) return;
  job_has_failed_ = peer.phase == LauncherPhase::failed;
  if (job_has_failed_ &&
      (self_.phase == LauncherPhase::running || self_.phase == LauncherPhase::ending)) {
    return note_failure(peer.cause);
  }
  self_.ballot = std::max(self_.ballot, peer.ballot);
  end(peer.phase, peer.cause);
}

void AttemptAgreement::catch_up() {
  int running = 0;
  const Status* member = nullptr;
  for (int line = 0; line < std::ssize(peers_); ++line) {
    const Status& peer = status_of(line);
    // This launcher gave up on a plan, but another heard all its members accept it.
    const auto started = std::ranges::find(abandoned_, peer.history.tag, &AttemptPlan::tag);
    if (started != abandoned_.end()) {
      record_start(*started);
      if (self_.history.place == 0) excuse_attempt();
    }
    const bool is_well = peer.phase == LauncherPhase::running ||
                         (peer.phase == LauncherPhase::done && peer.history.has_succeeded);
    // A member's twin must not pass for a spare that the attempt has left out.
    if (!is_well || !is_present(line) || peer.launcher == self_.launcher) continue;
    running = member != nullptr && member->tag == peer.tag ? running + 1 : 1;
    member = &peer;
  }
  // All ran it after this launcher started, so a former self was in no later attempt.
  if (running < rules_.places) return;
  if (member != nullptr) join_run(member->run, member->roll);
  self_.cause.clear();
  has_news_ |= !std::exchange(self_.caught_up, true);
}

}  // namespace landfall
