#include "launcher/restart/attempt_watch.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/format.hpp"

namespace landfall {

void AttemptWatch::note_fate(const Status& status) {
  const int place = state_.place_of(status.id());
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
void AttemptWatch::pardon_leavers() {
  int& blamed = self_.history.blamed_launcher;
  if (blamed < 0) return;
  const auto member = std::ranges::find(state_.last_members, blamed, &Member::launcher);
  if (member == state_.last_members.end() || !roster_[member->id()].status.is_leaving) return;
  blamed = -1;
  state_.has_news = true;
}

/// A follower cannot see for itself that all members run, and node 0's news of them may be older
/// than the follower. But a member that repeats its incarnation has run since it started.
void AttemptWatch::introduce_newcomers() {
  Incarnations newcomers = roster_[plan_.members.front().id()].status.newcomers;
  if (self_.history.place == 0) {
    newcomers.clear();
    for (const Peer* each : roster_.present()) {
      const Status& status = each->status;
      // A member's twin must not pass for a spare that the attempt has left out.
      if (!status.caught_up && status.role != Role::coordinator &&
          state_.places[status.launcher] < 0)
        newcomers.push_back(status.incarnation);
    }
  }
  state_.has_news |= std::exchange(self_.newcomers, newcomers) != newcomers;
  const auto has_repeated_them = [&](const Member& member) {
    const Peer& peer = roster_[member.id()];
    return peer.is_present && peer.status.tag == plan_.tag && peer.status.is_well() &&
           peer.status.newcomers == newcomers;
  };
  const bool is_whole =
      self_.history.place == 0 && std::ranges::all_of(plan_.members, has_repeated_them);
  state_.has_news |=
      std::exchange(self_.outlook.is_whole, is_whole) != is_whole && !newcomers.empty();
}

/// The worst that this launcher hears of a member, and among equals that of the lowest node.
Trouble AttemptWatch::find_trouble() const {
  std::optional<std::pair<RankProgress, int>> worst;
  for (const auto& [id, peer] : roster_.all()) {
    const int place = state_.place_of(id);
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

void AttemptWatch::watch_attempt() {
  const auto heed = [&](const Status& witness) {
    const Trouble& trouble = witness.outlook.trouble;
    if (witness.tag == plan_.tag && !trouble.cause.empty() && state_.progress <= trouble.ends_up_to)
      state_.note_failure(trouble.cause);
  };
  heed(self_);
  for (const Status* guide : roster_.guides()) heed(*guide);
  if (self_.newest_ballot > plan_.ballot)
    state_.note_failure("the job has gone on without this node");
}

void AttemptWatch::await_outcome() {
  std::map<Fate, int> first_places;
  int listed = 0;
  bool may_hear = false;
  bool has_stopped = self_.history.has_stopped;
  const bool is_told_to_end = self_.is_leaving || self_.interrupted;
  const auto await = [&](bool is_heard) {
    if (is_heard) state_.waiting_since = state_.awake;
    may_hear |=
        is_heard || (!is_told_to_end && state_.awake - state_.waiting_since < rules_.patience);
  };
  for (const auto& [id, peer] : roster_.all()) {
    const int place = state_.place_of(id);
    if (place < 0) continue;
    ++listed;
    has_stopped |= peer.fate == Fate::succeeded && peer.status.history.has_stopped;
    int& first = first_places.emplace(peer.fate, place).first->second;
    first = std::min(first, place);
    if (peer.fate == Fate::unknown && !peer.has_exited()) await(peer.is_present);
  }
  const bool hears_too_few = listed < state_.plan_size();
  const Status* baffled = hears_too_few ? find_baffled_guide() : nullptr;
  if (hears_too_few) {
    first_places.emplace(Fate::unknown, 0);
    if (baffled == nullptr || has_guide_in_attempt()) await(has_guide_in_attempt());
  }
  const auto cause = [&](Fate fate) {
    return self_.history.has_succeeded ? trouble_with(first_places.at(fate)) : self_.cause;
  };
  if (first_places.contains(Fate::broken)) {
    state_.end(LauncherPhase::idle, cause(Fate::broken));
  } else if (self_.newest_ballot > plan_.ballot) {
    state_.enter(LauncherPhase::idle);
  } else if (!self_.history.has_succeeded && !budget_.may_restart()) {
    state_.enter(LauncherPhase::failed);
  } else if (!self_.history.has_succeeded && self_.is_leaving &&
             (leaving_.hears_a_member_that_stays() ||
              (!may_hear && first_places.contains(Fate::unknown)))) {
    // Otherwise it stays, so that the spares learn how the job has ended.
    leaving_.wait_to_leave();
  } else if (may_hear) {
    return;
  } else if (baffled != nullptr && self_.history.has_succeeded) {
    state_.leave_with({baffled->cause, baffled->is_in_doubt});
  } else if (!first_places.contains(Fate::unknown)) {
    first_places.contains(Fate::failed_after_leaving)
        ? state_.end(LauncherPhase::failed, cause(Fate::failed_after_leaving))
        : state_.end(LauncherPhase::succeeded, has_stopped ? "stopped" : "");
  } else if (first_places.contains(Fate::failed_after_leaving)) {
    // Not `failed`, which would end a restart that the missing may have had reason to begin.
    state_.end(LauncherPhase::left, cause(Fate::failed_after_leaving));
  } else {
    self_.is_in_doubt = true;
    state_.end(
        LauncherPhase::left,
        cause(Fate::unknown) + "; the ranks here have finished, so the job is not run again");
  }
}

std::string AttemptWatch::trouble_with(int place) const {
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

/// Whether a follower's guide is a member of its attempt, and so will tell how that has ended.
bool AttemptWatch::has_guide_in_attempt() const {
  return std::ranges::any_of(roster_.guides(),
                             [&](const Status* each) { return each->history.tag == plan_.tag; });
}

/// A member that has heard all others, and has left without learning how the attempt ended.
const Status* AttemptWatch::find_baffled_guide() const {
  for (const auto& [id, peer] : roster_.all()) {
    const Status& status = peer.status;
    if (status.role == Role::coordinator && status.history.tag == plan_.tag &&
        status.has_given_up())
      return &status;
  }
  return nullptr;
}

}  // namespace landfall
