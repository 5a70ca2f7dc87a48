// Going on without the checkpoint in memory.

#include <deque>

#include "launcher/restart/planner.hpp"

namespace landfall {

std::vector<const Status*> list_successors(const std::vector<const Status*>& idle) {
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
  if (needs_all && !successors.empty() && std::ssize(successors) < successors.front()->vote.places)
    successors.clear();
  return successors;
}

Prospect plan_without_memory(const Prospect& loss, const std::vector<const Status*>& idle,
                             JobSize size, const std::vector<Member>& previous) {
  std::deque<Status> copies;
  std::vector<const Status*> without_memory;
  // The names stay, so that those jobs do not begin afresh if the disk has nothing. So does what
  // tells the program and the size that may restore it.
  const auto forget = [](History& history) {
    const Checkpoint& lost = history.stored;
    history.stored = {.id = {},
                      .step = lost.step,
                      .owner = lost.owner,
                      .names = lost.names,
                      .shortfall = lost.shortfall};
  };
  const std::vector<const Status*> successors = list_successors(idle);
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
      copies.back().headway.merge({.forgiven = each->vote.forgiven});
      copies.back().vote.accepted += kUnrecordedBallots;
    }
    std::ranges::for_each(copies.back().inherited_histories, forget);
    without_memory.push_back(&copies.back());
  }
  Prospect prospect = plan_attempt(without_memory, size, previous);
  if (prospect.plan) prospect.plan->news += "; " + loss.obstacle;
  return prospect;
}

}  // namespace landfall
