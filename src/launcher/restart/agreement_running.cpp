// During an attempt: watching its members, keeping the roll, and deciding how it ended.

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/format.hpp"
#include "launcher/restart/attempt_agreement.hpp"

namespace landfall {

void AttemptAgreement::note_fate(const Status& status) {
  const int place = place_of(status.id());
  if (place < 0 || status.ballot <= plan_.members[place].ballot) return;
  Fate& fate = roster_.fate_of(status.id());
  const bool is_in = status.tag == plan_.tag && status.phase != LauncherPhase::idle;
  const bool has_ended = status.phase == LauncherPhase::done || is_final(status.phase);
  if (is_in && (!has_ended || fate != Fate::unknown)) return;
  if (!is_in || status.history.tag != plan_.tag) {
    fate = Fate::broken;
  } else if (status.history.has_succeeded) {
    fate = Fate::succeeded;
  } else {
    fate = status.history.ranks_have_left ? Fate::failed_after_leaving : Fate::broken;
  }
}

/// To the ranks, a shutdown looks like a fault of its machine.
void AttemptAgreement::pardon_leavers() {
  int& blamed = self_.history.blamed_launcher;
  if (blamed < 0) return;
  const auto member = std::ranges::find(last_members_, blamed, &Member::launcher);
  if (member == last_members_.end() || !roster_[member->id()].status.is_leaving) return;
  blamed = -1;
  has_news_ = true;
}

void AttemptAgreement::note_failure(const std::string& cause) {
  if (self_.phase != LauncherPhase::running) return;
  self_.cause = cause;
  enter(LauncherPhase::ending);
}

void AttemptAgreement::note_reaped(Reaping reaping) {
  if (is_final(self_.phase)) return;
  if (!reaping.cause.empty()) self_.cause = reaping.cause;
  History& history = self_.history;
  if (reaping.stored.exists()) history.stored = reaping.stored;
  history.ranks_have_left = reaping.ranks_have_left;
  history.has_stopped = reaping.has_stopped;
  history.has_succeeded = self_.phase == LauncherPhase::running;
  if (reaping.blamed_place >= 0 && !reaping.have_stopped_to_move && !self_.is_stalled) {
    history.blamed_launcher = plan_.members.at(reaping.blamed_place).launcher;
  }
  pardon_leavers();
  if (reaping.short_place >= 0)
    history.short_launcher = plan_.members.at(reaping.short_place).launcher;
  history.saw_silence = reaping.saw_silence;
  have_ranks_started_ = reaping.have_started;
  has_stopped_to_move_ = reaping.have_stopped_to_move;
  // An interface that is down fails the ranks at once, without any silence. Ranks may join around
  // a dead pair, and fail at their first step across it.
  const bool is_failed_trial =
      plan_.is_trial &&
      (!reaping.have_joined || (reaping.saw_silence && history.stored.step == plan_.base.step));
  if (!reaping.have_started && !is_failed_trial) {
    // Node 0 gives the start, so only it knows that no rank ran anywhere.
    if (history.place == 0) excuse_attempt();
  } else if (!is_failed_trial && (reaping.have_joined || !reaping.saw_silence)) {
    excused_since_.reset();
  } else {
    excuse_attempt();
  }
  if (reaping.have_stopped_to_move) {
    history.is_excused = true;
    history.was_slow = reaping.asked_to_move;
    history.pace = pace_;
  }
  self_.holdings = std::move(reaping.holdings);
  std::erase_if(self_.inherited_histories,
                [&](const History& each) { return each.ballot < history.stored.origin().ballot; });
  enter(history.has_succeeded || history.ranks_have_left ? LauncherPhase::done
                                                         : LauncherPhase::idle);
  note_fate(self_);
}

/// Without a checkpoint to keep, later attempts count, since the network may never have worked.
void AttemptAgreement::excuse_attempt() {
  excused_since_ = excused_since_.value_or(awake_);
  self_.history.is_excused =
      self_.history.stored.exists() || awake_ - *excused_since_ < rules_.patience;
}

/// The worst that this launcher hears of a member, and among equals that of the lowest node.
Trouble AttemptAgreement::find_trouble() const {
  std::optional<std::pair<RankProgress, int>> worst;
  for (const auto& [id, peer] : roster_.all()) {
    const int place = place_of(id);
    const bool has_failed =
        peer.fate != Fate::unknown || peer.status.phase == LauncherPhase::ending;
    if (place < 0 || peer.fate == Fate::succeeded ||
        !(has_failed || peer.has_exited() || peer.is_silent))
      continue;
    // To end ranks that have left would only spoil the results that they are writing.
    const auto if_missed = peer.has_exited() ? RankProgress::joined : RankProgress::forming;
    worst = std::max(worst, {{has_failed ? RankProgress::left : if_missed, -place}});
  }
  return worst ? Trouble{trouble_with(-worst->second), worst->first} : Trouble{};
}

void AttemptAgreement::watch_attempt() {
  const auto heed = [&](const Status& witness) {
    const Trouble& trouble = witness.outlook.trouble;
    if (witness.tag == plan_.tag && !trouble.cause.empty() && progress_ <= trouble.ends_up_to)
      note_failure(trouble.cause);
  };
  heed(self_);
  for (const Status* guide : roster_.guides()) heed(*guide);
  if (self_.newest_ballot > plan_.ballot) note_failure("the job has gone on without this node");
}

bool AttemptAgreement::have_all_members_the_roll() const {
  return std::ranges::all_of(plan_.members, [&](const Member& member) {
    const Status& status = roster_[member.id()].status;
    return status.phase == LauncherPhase::running && status.tag == plan_.tag &&
           status.is_recorded() && status.roll->version() == self_.roll->version();
  });
}

bool AttemptAgreement::has_settled_votes() const {
  return self_.roll->electorates.size() == 1 && have_all_members_the_roll();
}

/// Gives the votes to the launchers that are there now.
void AttemptAgreement::keep_roll() {
  using enum Candidacy::Standing;
  std::vector<Candidacy> candidates;
  candidates.reserve(launchers());
  for (int launcher = 0; launcher < launchers(); ++launcher) {
    const Peer& peer = roster_.best(launcher);
    const std::uint64_t vote = peer.status.incarnation == 0 ? 0 : peer.status.vote_in(self_.run);
    candidates.push_back({launcher, vote, peer.is_present ? spare : absent});
  }
  for (const Member& each : plan_.members) {
    const Status& status = roster_[each.id()].status;
    if (status.incarnation != each.incarnation) return;
    candidates[each.launcher] = {each.launcher, status.vote_in(self_.run), member};
  }
  const Electorate aim = elect(*self_.roll, std::move(candidates));
  if (const auto next = amend(*self_.roll, aim, plan_.ballot, have_all_members_the_roll()))
    join_run(self_.run, std::make_shared<Roll>(*next));
}

void AttemptAgreement::await_outcome() {
  std::map<Fate, int> first_places;
  int listed = 0;
  bool may_hear = false;
  bool has_stopped = self_.history.has_stopped;
  const bool is_told_to_end = self_.is_leaving || self_.interrupted;
  const auto await = [&](bool is_heard) {
    if (is_heard) waiting_since_ = awake_;
    may_hear |= is_heard || (!is_told_to_end && awake_ - waiting_since_ < rules_.patience);
  };
  for (const auto& [id, peer] : roster_.all()) {
    const int place = place_of(id);
    if (place < 0) continue;
    ++listed;
    has_stopped |= peer.fate == Fate::succeeded && peer.status.history.has_stopped;
    int& first = first_places.emplace(peer.fate, place).first->second;
    first = std::min(first, place);
    if (peer.fate == Fate::unknown && !peer.has_exited()) await(peer.is_present);
  }
  const bool hears_too_few = listed < rules_.places;
  const Status* baffled = hears_too_few ? find_baffled_guide() : nullptr;
  if (hears_too_few) {
    first_places.emplace(Fate::unknown, 0);
    if (baffled == nullptr || has_guide_in_attempt()) await(has_guide_in_attempt());
  }
  const auto cause = [&](Fate fate) {
    return self_.history.has_succeeded ? trouble_with(first_places.at(fate)) : self_.cause;
  };
  if (first_places.contains(Fate::broken)) {
    end(LauncherPhase::idle, cause(Fate::broken));
  } else if (self_.newest_ballot > plan_.ballot) {
    enter(LauncherPhase::idle);
  } else if (!self_.history.has_succeeded && !may_restart()) {
    enter(LauncherPhase::failed);
  } else if (!self_.history.has_succeeded && self_.is_leaving &&
             (hears_a_member_that_stays() || (!may_hear && first_places.contains(Fate::unknown)))) {
    // Otherwise it stays, so that the spares learn how the job has ended.
    wait_to_leave();
  } else if (may_hear) {
    return;
  } else if (baffled != nullptr && self_.history.has_succeeded) {
    leave_with({baffled->cause, baffled->is_in_doubt});
  } else if (!first_places.contains(Fate::unknown)) {
    first_places.contains(Fate::failed_after_leaving)
        ? end(LauncherPhase::failed, cause(Fate::failed_after_leaving))
        : end(LauncherPhase::succeeded, has_stopped ? "stopped" : "");
  } else if (first_places.contains(Fate::failed_after_leaving)) {
    // Not `failed`, which would end a restart that the missing may have had reason to begin.
    end(LauncherPhase::left, cause(Fate::failed_after_leaving));
  } else {
    self_.is_in_doubt = true;
    end(LauncherPhase::left,
        cause(Fate::unknown) + "; the ranks here have finished, so the job is not run again");
  }
}

std::string AttemptAgreement::trouble_with(int place) const {
  const Member& member = plan_.members[place];
  const Status& status = roster_[member.id()].status;
  const bool is_in = status.tag == plan_.tag && (status.phase == LauncherPhase::accepted ||
                                                 status.phase == LauncherPhase::running);
  std::string exit = fmt::format("node {} has dropped out of the attempt", place);
  if (!is_in && status.history.tag == plan_.tag && !status.cause.empty()) {
    const bool hands_on = status.is_leaving && status.phase == LauncherPhase::done;
    return hands_on ? status.cause + "; " + exit : status.cause;
  }
  if (roster_[member.id()].is_gone) {
    return fmt::format("the launcher of node {} is gone", place);
  }
  if (!is_in) return exit;
  return fmt::format("the launcher of node {} was silent for {}", place,
                     format_duration(rules_.silence));
}

}  // namespace landfall
