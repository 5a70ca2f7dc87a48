#pragma once

#include "collective/membership.hpp"

namespace landfall {

/// A node's ranks have at most this many flows in a step, so that a stateful firewall has room.
inline constexpr std::size_t kMostRankFlows = 256;

/// Who moves a step's blocks between nodes. It depends only on what all members know alike, but for
/// `may_overlap`, on which the members of a plan agree when they make it.
Driver choose_driver(const Membership& team, bool may_overlap);

/// In a call that lanes drive, blocks of this size or more go from rank to rank all the same. Both
/// ends of a block know its size, so uneven blocks need no agreement either.
std::uint64_t least_block_for_ranks(const Membership& team);

/// Whether the Teller runs the team's ballots. It depends on the team alone, so that members who
/// pass other arguments still meet, and find their mismatch.
bool has_teller(const Membership& team);

}  // namespace landfall
