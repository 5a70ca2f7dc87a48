#include <deque>

#include "launcher/restart/planner.hpp"

namespace landfall {

Prospect plan_from_disk(const Prospect& loss, const std::vector<const Status*>& idle, int places,
                        int spares, const std::vector<Member>& previous) {
  std::deque<Status> copies;
  std::vector<const Status*> without_memory;
  for (const Status* each : idle) {
    copies.emplace_back(*each).history.stored = {};
    for (History& inherited : copies.back().inherited_histories) inherited.stored = {};
    without_memory.push_back(&copies.back());
  }
  Prospect prospect = plan_attempt(without_memory, places, spares, previous);
  if (prospect.plan) prospect.plan->news += "; " + loss.obstacle;
  return prospect;
}

}  // namespace landfall
