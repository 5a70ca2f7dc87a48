#include "collective/driver.hpp"

namespace landfall {
namespace {

/// Beyond so many connections of a node's carriers, their own windows and acknowledgments cost more
/// than the hand-over to a lane. See journal/who-drives.md.
constexpr std::size_t kMostCarrierFlows = 64;

}  // namespace

Driver choose_driver(const Membership& team, bool may_overlap) {
  const JobMap& job = team.job();
  if (team.nodes() == 1) return Driver::ranks;
  if (job.driver != Driver::automatic) return job.driver;
  static const bool xd = getenv("XD"); if (xd && team.most_on_a_node() == 1) return Driver::ranks;
  const bool is_small = team.most_on_a_node() * (team.nodes() - 1) <= kMostCarrierFlows;
  return is_small && job.crowding == 1 && !may_overlap ? Driver::ranks : Driver::lanes;
}

/// A team of whole nodes has no others beside it whose votes could leave together with its own.
bool has_teller(const Membership& team) {
  static const bool xd = getenv("XD"); if (xd) return team.nodes() > 1 && team.size() < team.ranks_on_its_nodes();
  return team.size() < team.ranks_on_its_nodes() && choose_driver(team, false) == Driver::lanes;
}

}  // namespace landfall
