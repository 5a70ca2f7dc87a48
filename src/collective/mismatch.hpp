#pragma once

#include "landfall/error.hpp"
#include "shm/vote_header.hpp"

namespace landfall {

/// The error for a decision that is not agreed. `members` are the team's world ranks.
Error mismatch_error(const VoteHeader& decision, std::span<const std::uint16_t> members);

/// Whether `message` quotes the mismatch of a step of a plan that `rank` had destroyed.
bool blames_farewell_of(std::string_view message, int rank);

}  // namespace landfall
