#include "collective/driver.hpp"

namespace landfall {
namespace {

/// Beyond so many connections of a node's carriers, their own windows and acknowledgments cost more
/// than the hand-over to a lane. See journal/who-drives.md.
constexpr std::size_t kMostCarrierFlows = 64;
/// A rank saves two copies of ordinary memory, and a lane saves sends and wake-ups. Ranks took a
/// half longer at 8 KiB, as long at 64 KiB, and a third less at 128 KiB. See journal/pencils.md.
constexpr std::uint64_t kLeastBlockForRanks = 64 << 10;

}  // namespace

Driver choose_driver(const Membership& team, bool may_overlap) {
  const JobMap& job = team.job();
  if (team.nodes() == 1) return Driver::ranks;
  if (job.driver != Driver::automatic) return job.driver;
  const bool is_small = team.most_on_a_node() * (team.nodes() - 1) <= kMostCarrierFlows;
  return is_small && job.crowding == 1 && !may_overlap ? Driver::ranks : Driver::lanes;
}

std::uint64_t least_block_for_ranks(const Membership& team) {
  // The node's other ranks are likely to be in teams like this one.
  const std::size_t flows = team.ranks_on_its_nodes() - team.ranks_on_its_nodes() / team.nodes();
  const bool suits_ranks =
      team.most_on_a_node() == 1 && flows <= kMostRankFlows && has_teller(team);
  return suits_ranks && team.job().driver == Driver::automatic ? kLeastBlockForRanks : UINT64_MAX;
}

/// A team of whole nodes has no others beside it whose votes could leave together with its own.
bool has_teller(const Membership& team) {
  return team.size() < team.ranks_on_its_nodes() && choose_driver(team, false) == Driver::lanes;
}

}  // namespace landfall
