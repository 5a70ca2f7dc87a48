#include <deque>

#include "launcher/restart/planner.hpp"

namespace landfall {

Prospect plan_from_disk(const Prospect& loss, const std::vector<const Status*>& idle, int places,
                        int spares, const std::vector<Member>& previous) {
  std::deque<Status> copies;
  std::vector<const Status*> without_memory;
  // The names stay, so that those jobs do not begin afresh if the disk has nothing.
  const auto forget = [](History& history) {
    history.stored = {.id = {}, .names = history.stored.names};
  };
  for (const Status* each : idle) {
    forget(copies.emplace_back(*each).history);
    std::ranges::for_each(copies.back().inherited_histories, forget);
    without_memory.push_back(&copies.back());
  }
  Prospect prospect = plan_attempt(without_memory, places, spares, previous);
  if (prospect.plan) prospect.plan->news += "; " + loss.obstacle;
  return prospect;
}

}  // namespace landfall
