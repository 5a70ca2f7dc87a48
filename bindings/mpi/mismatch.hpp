#pragma once

#include "call.hpp"
#include "landfall/team.hpp"

namespace landfall::mpi {

/// Collective, after a call that was not carried. Throws the same Failure on every member if they
/// are in different calls, name different roots, or send more than a receiver has room for: MPI
/// would hang or fail on some ranks only. Receivers with room to spare pass, since MPIs allow that
/// and programs rely on it.
void require_that_mpi_can_finish(const Team& team, Pattern pattern, const Call& call);

}  // namespace landfall::mpi
