#include "collective/driver.hpp"

namespace landfall {
namespace {

/// Beyond so many connections of a node's carriers, their own windows and acknowledgments cost more
/// than the hand-over to a lane. See journal/who-drives.md.
constexpr std::size_t kMostCarrierFlows = 64;
/// A rank saves two copies of ordinary memory, and a lane saves sends and wake-ups.
/// See journal/pencils.md.
constexpr std::uint64_t kLeastBlockForRanks = 8 << 10;

bool is_small(const Membership& team) {
  return team.most_on_a_node() * (team.nodes() - 1) <= kMostCarrierFlows;
}

}  // namespace

Driver choose_driver(const Membership& team, bool may_overlap) {
  const JobMap& job = team.job();
  if (team.nodes() == 1) return Driver::ranks;
  if (job.driver != Driver::automatic) return job.driver;
  return is_small(team) && job.crowding == 1 && !may_overlap ? Driver::ranks : Driver::lanes;
}

std::uint64_t least_block_for_ranks(const Membership& team) {
  // Blocks that must each wait for a grant took a fifth longer than through lanes.
  const bool has_credit = (team.nodes() - 1) * kLeastBlockForRanks <= team.job().socket_bytes;
  const bool suits_ranks =
      team.most_on_a_node() == 1 && is_small(team) && has_credit && has_teller(team);
  return suits_ranks && team.job().driver == Driver::automatic ? kLeastBlockForRanks : UINT64_MAX;
}

/// A team of whole nodes has no others beside it whose votes could leave together with its own.
bool has_teller(const Membership& team) {
  return team.size() < team.ranks_on_its_nodes() && choose_driver(team, false) == Driver::lanes;
}

}  // namespace landfall
