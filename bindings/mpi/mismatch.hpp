#pragma once

#include <cstdint>
#include <vector>

#include "call.hpp"
#include "landfall/team.hpp"

namespace landfall::mpi {

/// A rank's position on moving the blocks in Rounds.
struct RoundsVote {
  bool is_able = false;  ///< Its thread may call MPI.
  bool wants = false;
  bool can_split = false;
};

struct Agreement {
  std::vector<std::uint64_t> incoming;  ///< The bytes that each member sends to this rank.
  bool in_rounds;
  bool splits;
};

/// Collective, after a step on whose arguments the members disagreed. Receivers may have room to
/// spare, since MPIs allow that and programs rely on it. Throws the same Failure on every member if
/// they are in different calls, name different roots, or send more than a receiver has room for.
Agreement agree(const Team& team, const Call& call, RoundsVote vote);

}  // namespace landfall::mpi
