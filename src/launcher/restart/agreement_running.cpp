// During an attempt: watching its members, keeping the roll, and deciding how it ended.

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/format.hpp"
#include "launcher/restart/attempt_agreement.hpp"

namespace landfall {

void AttemptAgreement::note_fate(const Status& status) {
  const int place = place_in(plan_, status.launcher);
  if (place < 0 || status.incarnation != plan_.members[place].incarnation ||
      status.ballot <= plan_.members[place].ballot) {
    return;
  }
  Fate& fate = peers_[status.launcher].fate;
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
  history.has_succeeded = self_.phase == LauncherPhase::running;
  if (reaping.blamed_place >= 0) {
    history.blamed_launcher = plan_.members.at(reaping.blamed_place).launcher;
  }
  if (reaping.short_place >= 0)
    history.short_launcher = plan_.members.at(reaping.short_place).launcher;
  history.saw_silence = reaping.saw_silence;
  have_ranks_started_ = reaping.have_started;
  // An interface that is down fails the ranks at once, without any silence.
  const bool is_failed_trial = is_trial_ && !reaping.have_joined;
  if (!reaping.have_started && !is_failed_trial) {
    // Node 0 gives the start, so only it knows that no rank ran anywhere.
    if (history.place == 0) excuse_attempt();
  } else if (!is_failed_trial && (reaping.have_joined || !reaping.saw_silence)) {
    excused_since_.reset();
  } else {
    excuse_attempt();
  }
  self_.holdings = std::move(reaping.holdings);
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

void AttemptAgreement::watch_attempt() {
  for (int place = 0; place < rules_.places; ++place) {
    const Member& member = plan_.members[place];
    const Fate fate = peers_[member.launcher].fate;
    if (fate == Fate::succeeded) continue;
    // To end ranks that have left would only spoil the results that they are writing.
    const bool is_missed =
        is_gone(member) ? progress_ != RankProgress::left
                        : progress_ == RankProgress::forming && is_silent(peers_[line_of(member)]);
    if (fate != Fate::unknown || is_missed || status_of(member).phase == LauncherPhase::ending) {
      return note_failure(trouble_with(place));
    }
  }
  if (self_.newest_ballot > plan_.ballot) note_failure("the job has gone on without this node");
}

bool AttemptAgreement::have_all_members_the_roll() const {
  return std::ranges::all_of(plan_.members, [&](const Member& member) {
    const Status& status = status_of(member);
    return status.phase == LauncherPhase::running && status.tag == plan_.tag &&
           status.roll.version() == self_.roll.version();
  });
}

bool AttemptAgreement::has_settled_votes() const {
  return self_.roll.electorates.size() == 1 && have_all_members_the_roll();
}

/// Gives the votes to the launchers that are there now.
void AttemptAgreement::keep_roll() {
  using enum Candidacy::Standing;
  std::vector<Candidacy> candidates;
  candidates.reserve(launchers());
  for (int launcher = 0; launcher < launchers(); ++launcher) {
    const int line = best_line(launcher);
    candidates.push_back(
        {launcher, status_of(line).vote_in(self_.run), is_present(line) ? spare : absent});
  }
  for (const Member& each : plan_.members) {
    if (status_of(each).incarnation != each.incarnation) return;
    candidates[each.launcher] = {each.launcher, status_of(each).vote_in(self_.run), member};
  }
  const Electorate aim = elect(self_.roll, std::move(candidates));
  if (const auto next = amend(self_.roll, aim, plan_.ballot, have_all_members_the_roll()))
    join_run(self_.run, *next);
}

void AttemptAgreement::await_outcome() {
  std::map<Fate, int> first_places;
  bool may_hear = false;
  for (int place = 0; place < rules_.places; ++place) {
    const Member& member = plan_.members[place];
    const Fate fate = peers_[member.launcher].fate;
    first_places.emplace(fate, place);
    if (fate != Fate::unknown || is_gone(member)) continue;
    const bool is_heard = is_present(line_of(member));
    if (is_heard) waiting_since_ = awake_;
    may_hear |= is_heard || (!self_.is_leaving && awake_ - waiting_since_ < rules_.patience);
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
  } else if (!self_.history.has_succeeded && self_.is_leaving) {
    end(LauncherPhase::left, "");
  } else if (may_hear) {
    return;
  } else if (!first_places.contains(Fate::unknown)) {
    first_places.contains(Fate::failed_after_leaving)
        ? end(LauncherPhase::failed, cause(Fate::failed_after_leaving))
        : end(LauncherPhase::succeeded, "");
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
  const Status& status = status_of(member);
  const bool is_in = status.tag == plan_.tag && (status.phase == LauncherPhase::accepted ||
                                                 status.phase == LauncherPhase::running);
  if (!is_in && status.history.tag == plan_.tag && !status.cause.empty()) return status.cause;
  if (peers_[line_of(member)].is_gone || status.incarnation != member.incarnation) {
    return fmt::format("the launcher of node {} is gone", place);
  }
  if (!is_in) return fmt::format("node {} has dropped out of the attempt", place);
  return fmt::format("the launcher of node {} was silent for {}", place,
                     format_duration(rules_.silence));
}

}  // namespace landfall
