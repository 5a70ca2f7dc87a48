#pragma once

#include "api/team_state.hpp"

namespace landfall {

/// This thread has formed a job. If it did so through MPI, MPI_Finalize becomes a step of `world`.
void note_world(const std::shared_ptr<Team::State>& world);

}  // namespace landfall
