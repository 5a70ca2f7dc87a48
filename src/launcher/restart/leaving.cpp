#include "launcher/restart/leaving.hpp"

#include <algorithm>
#include <utility>

namespace landfall {

void Leaving::note_shutdown() {
  if (!std::exchange(self_.is_leaving, true))
    told_to_end_at_ = heir_seen_at_ = handed_at_ = heir_wanted_at_ = state_.awake;
  state_.has_news = true;
}

/// Those of the run, or else those that have returned to it.
Launchers Leaving::list_stayers() const {
  Launchers stayers;
  Launchers returned;
  for (const Peer* each : roster_.present()) {
    const Status& status = each->status;
    if (status.is_leaving) continue;
    if (status.run == self_.run || state_.place_of(status.id()) >= 0) stayers.push_back(&status);
    if (status.has_returned_to(self_.run)) returned.push_back(&status);
  }
  return stayers.empty() ? returned : stayers;
}

bool Leaving::hears_a_leaver() const {
  return std::ranges::any_of(roster_.present(),
                             [](const Peer* each) { return each->status.is_leaving; });
}

bool Leaving::hears_a_member_that_stays() const {
  return std::ranges::any_of(list_stayers(),
                             [&](const Status* each) { return state_.place_of(each->id()) >= 0; });
}

/// Whether every launcher was told to end before any has exited, so that none has a successor. One
/// that is not stranded may have exited since its last word.
bool Leaving::is_cancelled() const {
  std::set<int> told;
  for (const Peer* each : roster_.present()) {
    if (each->status.will.is_stranded) told.insert(each->status.launcher);
  }
  return std::ssize(told) == state_.launchers();
}

/// A successor that has just been started could take the pieces, so it gets time to be heard.
void Leaving::judge_whether_all_leave() {
  const bool is_stranded = self_.is_leaving && self_.run != 0 && list_stayers().empty();
  state_.has_news |= std::exchange(self_.will.is_stranded, is_stranded) != is_stranded;
  if (!is_stranded) stayer_seen_at_ = state_.awake;
  const auto may_hold_pieces = [](const Peer* each) {
    return each->status.phase != LauncherPhase::idle || !each->status.holdings.empty();
  };
  const bool all_leave =
      is_stranded && self_.role == Role::coordinator &&
      (self_.will.all_leave || is_cancelled() || state_.awake - stayer_seen_at_ >= kSettling ||
       std::ranges::none_of(roster_.present(), may_hold_pieces));
  state_.has_news |= std::exchange(self_.will.all_leave, all_leave) != all_leave;
}

/// Each gets one of those that hold the least, so a spare if there is one.
void Leaving::offer_heirs() {
  Will& will = self_.will;
  const auto before = std::exchange(will.offers, {});
  if (self_.role == Role::follower || self_.run == 0 || !hears_a_leaver()) return;
  const Launchers stayers = list_stayers();
  std::map<std::uint64_t, std::size_t> loads;
  for (const Peer* each : roster_.present()) {
    const Status& status = each->status;
    loads[status.incarnation] += status.inherited_histories.size();
    if (status.history.ballot == self_.newest_ballot) ++loads[status.incarnation];
    ++loads[status.will.heir.incarnation];
  }
  for (const Peer* each : roster_.present()) {
    const Status& leaver = each->status;
    if (!leaver.is_leaving || leaver.will.is_settled) continue;
    // One whose ranks have succeeded settles nothing while a coordinator is there to be awaited.
    if (!leaver.is_well()) heir_wanted_at_ = state_.awake;
    if (leaver.will.heir.incarnation != 0) continue;
    std::map<std::size_t, Launchers> by_load;
    for (const Status* stayer : stayers) {
      if (std::ranges::count(leaver.will.passed_over, stayer->incarnation) == 0)
        by_load[loads[stayer->incarnation]].push_back(stayer);
    }
    if (by_load.empty()) continue;
    // Coordinators hear of leavers in different orders, and would each offer the first spare.
    const Launchers& lightest = by_load.begin()->second;
    const Status* heir = lightest[leaver.launcher % lightest.size()];
    will.offers[leaver.incarnation] = heir->id();
    ++loads[heir->incarnation];
  }
  state_.has_news |= will.offers != before;
}

/// It does so before its ranks are gone, since the coordinators may be leaving too.
void Leaving::choose_heir() {
  Will& will = self_.will;
  const Peer& heir = roster_[will.heir];
  if (heir.has_exited() || heir.status.is_leaving) note_answer(HeirAnswer::refuses);
  const auto consider = [&](const LauncherId& id) {
    if (will.heir.incarnation != 0 || std::ranges::count(will.passed_over, id.incarnation) > 0)
      return;
    will.heir = id;
    heir_seen_at_ = state_.awake;
    state_.has_news = true;
  };
  for (const Peer* each : roster_.present()) {
    const auto& offers = each->status.will.offers;
    if (offers.contains(self_.incarnation)) consider(offers.at(self_.incarnation));
  }
  // Guides that have only returned offer no heirs.
  if (std::ranges::any_of(roster_.guides(), &Status::run)) return;
  for (const Status* guide : roster_.guides()) {
    if (!guide->is_leaving && guide->has_returned_to(self_.run)) consider(guide->id());
  }
}

/// The members of that attempt have all pieces.
bool Leaving::runs_without_this_one() const {
  const std::uint32_t newest = self_.newest_ballot;
  if (self_.ballot >= newest ||
      std::ranges::count(self_.inherited_histories, newest, &History::ballot) > 0)
    return false;
  bool runs = false;
  for (const Peer* each : roster_.present()) {
    if (each->status.history.ballot != newest) continue;
    if (!each->status.is_well()) return false;
    runs = true;
  }
  return runs;
}

bool Leaving::hears_that_all_leave() const {
  return list_stayers().empty() && std::ranges::any_of(roster_.all(), [&](const auto& each) {
           return each.second.status.will.all_leave && each.second.heard_at >= told_to_end_at_;
         });
}

void Leaving::give_up_checkpoint() {
  Launchers reaped;
  for (const auto& [id, peer] : roster_.all()) {
    const Status& status = peer.status;
    if (status.run == self_.run && (status.phase == LauncherPhase::idle || is_final(status.phase)))
      reaped.push_back(&status);
  }
  last_checkpoint_ = choose_base(reaped);
}

void Leaving::wait_to_leave() {
  state_.hold_wait();
  const auto time_since = [&](Duration then) {
    return state_.awake - std::max(then, state_.phase_since);
  };
  const bool all_leave = hears_that_all_leave();
  // Followers do not hear each other, so a coordinator's last word tells them that all have left.
  const auto is_a_leaving_follower = [](const Peer* each) {
    return each->status.is_leaving && each->status.role != Role::coordinator;
  };
  if (all_leave && self_.role == Role::coordinator && time_since(handed_at_) < rules_.patience &&
      std::ranges::any_of(roster_.present(), is_a_leaving_follower))
    return;
  const bool job_ends = !budget_.may_run_again() || all_leave;
  const bool is_overdue = time_since(heir_seen_at_) >= rules_.silence + kCallingAgain;
  const bool is_needless = (self_.history.ballot == 0 && self_.inherited_histories.empty()) ||
                           (!heir() && runs_without_this_one());
  const bool is_hopeless = (is_overdue && !heir()) || time_since(handed_at_) >= rules_.patience;
  Will& will = self_.will;
  if (!will.is_settled && (job_ends || is_needless || is_hopeless)) {
    if (heir()) note_answer(HeirAnswer::refuses);
    will.is_settled = state_.has_news = true;
    if (!is_needless && budget_.may_run_again() && will.is_stranded) give_up_checkpoint();
  }
  if (is_overdue && heir()) note_answer(HeirAnswer::refuses);
  // Followers get their heirs from a coordinator, and their signals may come after its own.
  const bool is_needed = self_.role == Role::coordinator &&
                         rules_.coordinators < state_.launchers() && self_.run != 0 &&
                         state_.awake < heir_wanted_at_ + kShutdownSpread;
  // If a spare exited before the others had their signals, they would wait for its successor.
  const bool is_early = is_needless && will.heir.incarnation == 0 && self_.run != 0 &&
                        state_.awake < told_to_end_at_ + kShutdownSpread;
  // A vote that is lent to a plan which never starts is lost, unless it is recalled here.
  const bool has_lent = self_.tag != 0 && self_.vote.started > self_.newest_ballot;
  const bool stays = is_needed || is_early ||
                     ((will.is_stranded || has_lent || !self_.is_recorded()) && !is_overdue);
  if (!will.is_settled || (stays && !job_ends)) return;
  leaves_with_all_ = all_leave;
  state_.end(LauncherPhase::left, "");
}

std::optional<LauncherId> Leaving::heir() const {
  const Will& will = self_.will;
  if (!self_.may_hand_on() || will.is_settled || will.heir.incarnation == 0) return std::nullopt;
  return will.heir;
}

void Leaving::note_answer(HeirAnswer answer) {
  heir_seen_at_ = state_.awake;
  if (answer == HeirAnswer::has_more) {
    handed_at_ = state_.awake;
  } else if (answer == HeirAnswer::has_all) {
    self_.will.is_settled = state_.has_news = true;
  } else {
    self_.will.passed_over.push_back(std::exchange(self_.will.heir, {}).incarnation);
    state_.has_news = true;
  }
}

bool Leaving::may_inherit_from(const LauncherId& id) const {
  const Peer& leaver = roster_[id];
  return !self_.is_leaving && !is_final(self_.phase) && !leaver.has_exited() && !leaver.is_silent &&
         (leaver.status.run == self_.run || self_.has_returned_to(leaver.status.run)) &&
         leaver.status.may_hand_on() && leaver.status.will.heir == self_.id();
}

void Leaving::note_inheritance(const LauncherId& from, std::vector<Holding> holdings) {
  const Status& leaver = roster_[from].status;
  if (self_.has_returned_to(leaver.run)) {
    state_.join_run(leaver.run, leaver.roll);
    self_.newest_ballot = leaver.newest_ballot;
    state_.note_input(leaver.input);
  }
  self_.inherited_histories.push_back(leaver.history);
  std::ranges::copy(leaver.inherited_histories, std::back_inserter(self_.inherited_histories));
  self_.holdings = std::move(holdings);
  state_.has_news = true;
}

bool Leaving::may_have_successor() const {
  int cancelled = 0;
  for (int launcher = 0; leaves_with_all_ && launcher < state_.launchers(); ++launcher) {
    const Status& status = roster_.best(launcher).status;
    if (status.run == self_.run && is_final(status.phase) && status.knows_of_the_end()) ++cancelled;
  }
  if (cancelled == state_.launchers()) return false;
  if (self_.phase != LauncherPhase::failed || !self_.interrupted) return !has_outcome(self_.phase);
  // An interrupt ends the job only for those that have heard of it.
  return std::ranges::any_of(state_.last_members, [&](const Member& each) {
    const Status& status = roster_[each.id()].status;
    return roster_.expects(each.id()) && !status.interrupted && !has_outcome(status.phase);
  });
}

}  // namespace landfall
