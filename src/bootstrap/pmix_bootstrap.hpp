#pragma once

#include <memory>

#include "landfall/bootstrap.hpp"

namespace landfall {

/// For `mpirun` and `srun --mpi=pmix`.
std::unique_ptr<Bootstrap> make_pmix_bootstrap();

}  // namespace landfall
