#pragma once

#include <cstdint>
#include <vector>

#include "call.hpp"
#include "landfall/team.hpp"

namespace landfall::mpi {

/// Collective, after a step on whose arguments the members disagreed. Returns the bytes that each
/// member sends to this rank. Receivers may have room to spare, since MPIs allow that and programs
/// rely on it. Throws the same Failure on every member if they are in different calls, name
/// different roots, or send more than a receiver has room for.
std::vector<std::uint64_t> agree_on_sizes(const Team& team, const Call& call,
                                          const std::vector<std::uint64_t>& outgoing);

}  // namespace landfall::mpi
