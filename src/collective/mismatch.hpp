#pragma once

#include "landfall/error.hpp"
#include "shm/vote_header.hpp"

namespace landfall {

/// The error for a decision that is not agreed. `members` are the team's world ranks.
Error mismatch_error(const VoteHeader& decision, std::span<const std::uint16_t> members);

}  // namespace landfall
