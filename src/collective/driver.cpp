#include "collective/driver.hpp"

namespace landfall {

/// See journal/who-drives.md.
Driver choose_driver(const Membership& team, const Arguments& /*arguments*/, bool /*is_plan*/) {
  const JobMap& job = team.job();
  if (team.nodes() == 1) return Driver::ranks;
  if (job.driver != Driver::automatic) return job.driver;
  const std::size_t flows = team.most_on_a_node() * (team.nodes() - 1);
  return job.crowding == 1 && flows <= kMostRankFlows ? Driver::ranks : Driver::lanes;
}

}  // namespace landfall
