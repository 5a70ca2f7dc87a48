// Going on without the checkpoint in memory.

#include <deque>

#include "launcher/restart/attempt_agreement.hpp"

namespace landfall {

std::vector<const Status*> list_successors(const std::vector<const Status*>& idle, int places) {
  const Status* veteran = std::ranges::max(
      idle, {}, [](const Status* each) { return std::pair(each->run, each->roll->version()); });
  std::uint32_t last = 0;
  for (const Status* each : idle) {
    if (each->vote.run == veteran->run)
      last = std::max({last, each->vote.started, each->newest_ballot});
  }
  std::vector<const Status*> successors;
  bool needs_all = false;
  for (const Status* each : idle) {
    if (each->known_ballot() >= last) return {};
    const Vote& vote = each->vote;
    if (vote.run == veteran->run && vote.ran == last && vote.roll <= veteran->roll->version())
      successors.push_back(each);
    // Its ranks may have finished, or a member that is not heard may cast its vote.
    needs_all |=
        vote.run == veteran->run && vote.started == last && (vote.ran != last || vote.proxy != 0);
  }
  if (needs_all && std::ssize(successors) < places) successors.clear();
  return successors;
}

Prospect plan_without_memory(const Prospect& loss, const std::vector<const Status*>& idle,
                             int places, int spares, const std::vector<Member>& previous) {
  std::deque<Status> copies;
  std::vector<const Status*> without_memory;
  // The names stay, so that those jobs do not begin afresh if the disk has nothing.
  const auto forget = [](History& history) {
    history.stored = {.id = {}, .names = history.stored.names};
  };
  const std::vector<const Status*> successors = list_successors(idle, places);
  History theirs;
  for (const Status* each : successors) {
    theirs.ballot = each->vote.ran;
    theirs.restarts = each->vote.restarts;
  }
  for (const Status* each : idle) {
    if (!successors.empty() && each->trace.run == successors.front()->vote.run)
      theirs.stored.names.merge(std::set(each->trace.names));
  }
  for (const Status* each : idle) {
    forget(copies.emplace_back(*each).history);
    if (std::ranges::count(successors, each) > 0) {
      copies.back().history = theirs;
      copies.back().vote.accepted += kUnrecordedBallots;
    }
    std::ranges::for_each(copies.back().inherited_histories, forget);
    without_memory.push_back(&copies.back());
  }
  Prospect prospect = plan_attempt(without_memory, places, spares, previous);
  if (prospect.plan) prospect.plan->news += "; " + loss.obstacle;
  return prospect;
}

/// As in Outlook.
bool AttemptAgreement::are_all_members_dead(const Launchers& idle) const {
  const Launchers successors = list_successors(idle, rules_.places);
  if (successors.empty()) return false;
  const Vote& last = successors.front()->vote;
  std::set<int> dead;
  for (const Status* each : successors) dead.insert(each->launcher);
  for (const auto& [id, peer] : roster_.all()) {
    const Vote& vote = peer.status.vote;
    const Peer& heir = roster_[peer.status.will.heir];
    if (heir.status.incarnation != 0 && !heir.is_present && !heir.has_exited()) return false;
    if (peer.has_exited() && vote.run == last.run && vote.ran == last.ran) dead.insert(id.launcher);
  }
  return std::ssize(dead) >= rules_.places;
}

/// The job may go on from its disk. Or its script may skip the Job, if that had finished.
void AttemptAgreement::do_without_memory(Prospect& loss, const Launchers& idle) {
  if (!has_disk(idle) && !choose_base(idle).sequel.is_passed) return;
  const Duration waited = awake_ - *lost_since_;
  // After a cut, holders are not all heard again at once.
  if (has_disk(idle) && waited < rules_.silence) return;
  const auto lives = [&](const Member& each) {
    return !roster_[each.id()].is_present && !roster_[each.id()].has_exited() &&
           is_heard_by_others(each);
  };
  if (waited < rules_.patience && std::ranges::any_of(last_members_, lives)) return hold_wait();
  const bool may_return =
      waited < kSettling || std::ranges::any_of(roster_.all(), [](const auto& each) {
        return !each.second.is_present && !each.second.has_exited();
      });
  Prospect without = plan_without_memory(loss, idle, rules_.places, rules_.spares, last_members_);
  if (!has_disk(idle) && without.plan && waited < rules_.patience && may_return) return hold_wait();
  // Where only successors speak for the last attempt, no piece is known to be lost.
  const bool may_be_held =
      !list_successors(idle, rules_.places).empty() &&
      std::ranges::none_of(idle, [](const Status* each) { return each->outlook.members_are_dead; });
  if (without.plan && waited < rules_.patience && may_be_held) {
    self_.outlook.advice =
        "a launcher that may hold the checkpoint in memory is not heard. If it stays away, the job "
        "goes back to the disk";
    return hold_wait();
  }
  loss = std::move(without);
  self_.outlook.advice = loss.advice;
}

}  // namespace landfall
