#pragma once

#include "collective/membership.hpp"
#include "shm/vote_header.hpp"

namespace landfall {

/// A node's ranks drive at most this many flows, so that a stateful firewall has room for them.
inline constexpr std::size_t kMostRankFlows = 256;

/// Who moves a step's blocks between nodes. It depends only on what all members know alike.
Driver choose_driver(const Membership& team, const Arguments& arguments, bool is_plan);

}  // namespace landfall
