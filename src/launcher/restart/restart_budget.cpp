#include "launcher/restart/restart_budget.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "base/hash.hpp"

namespace landfall {

bool RestartBudget::may_restart() const {
  return self_.history.restarts < last_restart() && !is_cancelled();
}

bool RestartBudget::may_run_again() const {
  if (is_cancelled()) return false;
  const bool has_formed =
      self_.phase != LauncherPhase::idle && state_.progress != RankProgress::forming;
  return may_restart() || self_.history.is_excused || may_be_too_small() ||
         (!has_formed && may_have_an_excuse());
}

bool RestartBudget::is_spent() const {
  return self_.history.ballot != 0 && self_.history.restarts >= last_restart() &&
         !self_.history.is_excused && !self_.history.was_too_small;
}

void RestartBudget::end_unless_excused() {
  if (may_yet_be_excused()) return;
  // The cause may be the last word of another launcher, which ends in the same way.
  const auto limit = fmt::format("; no restart is left (--max-restarts {})", rules_.max_restarts);
  state_.end(LauncherPhase::failed, self_.cause.substr(0, self_.cause.find(limit)) + limit);
}

void RestartBudget::note_confirmed(const Checkpoint& confirmed) {
  const bool is_headway = self_.headway.is_passed_by(confirmed);
  hear_headway({Headway::mark_of(confirmed), is_headway ? self_.history.restarts : 0});
}

void RestartBudget::note_unheld(const Checkpoint& confirmed) {
  note_confirmed(confirmed);
  hear_headway({.unheld = {{hash_text(confirmed.owner.name),
                            {confirmed.id.ballot, confirmed.owner.first_program}}}});
}

void RestartBudget::hear_headway(const Headway& other) {
  const Headway before = self_.headway;
  self_.headway.merge(other);
  state_.has_news |= self_.headway.forgiven > before.forgiven ||
                     self_.headway.unheld != before.unheld ||
                     self_.headway.programs != before.programs;
}

void RestartBudget::judge_excuse(const Reaping& reaping) {
  History& history = self_.history;
  have_ranks_started_ = reaping.have_started;
  have_ranks_joined_ = reaping.have_started && reaping.have_joined;
  history.was_too_small = reaping.have_started && may_be_too_small() && !may_restart();
  // Ranks may join around a dead pair, and fail at their first step across it.
  const bool is_failed_trial =
      plan_.is_trial &&
      (!reaping.have_joined || (reaping.saw_silence && history.stored.step == plan_.base.step));
  // They may also join, and even restore, across a path that drops only large datagrams. Behind
  // a firewall that passes only fixed ports, every link is doubtful.
  const bool met_narrow_path =
      reaping.saw_silence && !rules_.has_fixed_ports && has_only_restored() &&
      std::ranges::any_of(self_.doubtful, std::bind_front(&AttemptPlan::has_member, &plan_));
  if (!reaping.have_started && !is_failed_trial) {
    // Node 0 gives the start, so only it knows that no rank ran anywhere.
    if (history.place == 0) excuse_attempt();
  } else if (!is_failed_trial && !met_narrow_path &&
             (reaping.have_joined || !reaping.saw_silence)) {
    excused_since_.reset();
  } else {
    excuse_attempt();
  }
  history.is_excused |= reaping.have_stopped_to_move;
}

/// Without a checkpoint to keep, later attempts count, since the network may never have worked.
void RestartBudget::excuse_attempt() {
  excused_since_ = excused_since_.value_or(state_.awake);
  self_.history.is_excused =
      self_.history.stored.exists() || state_.awake - *excused_since_ < rules_.patience;
}

/// Where datagrams are lost one way, the ranks here may have joined a Job that the others never
/// did. And only node 0 knows whether any rank was started.
bool RestartBudget::may_have_an_excuse() const {
  const History& own = self_.history;
  const bool is_trial = plan_.is_trial && plan_.tag == own.tag;
  const bool may_be_unformed =
      (own.saw_silence || !have_ranks_joined_) && own.stored.id.ballot != own.ballot;
  return may_be_unformed || is_trial || (own.saw_silence && has_only_restored());
}

bool RestartBudget::may_yet_be_excused() {
  History& own = self_.history;
  if (!may_have_an_excuse() || is_cancelled()) return false;
  // A guide that was in the attempt fails the job, unless it hears of an excuse.
  bool others_may_know = std::ranges::any_of(
      roster_.guides(), [&](const Status* each) { return each->history.tag == own.tag; });
  for (const Member& member : state_.last_members) {
    const Peer& heard = roster_[member.id()];
    const Status& peer = heard.status;
    own.is_excused |= peer.history.tag == own.tag && peer.history.is_excused;
    if (heard.is_present) {
      others_may_know |= peer.history.tag != own.tag || peer.has_ranks();
      continue;
    }
    // The word of node 0 may never come, and no Job can have formed without the ranks here.
    if (!have_ranks_started_ && &member == &state_.last_members.front()) excuse_attempt();
    others_may_know |= !heard.has_exited() && state_.is_heard_by_others(member);
  }
  own.is_excused |= self_.newest_ballot > own.ballot;
  return own.is_excused || others_may_know;
}

}  // namespace landfall
