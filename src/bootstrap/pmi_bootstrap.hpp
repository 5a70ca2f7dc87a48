#pragma once

#include <memory>

#include "landfall/bootstrap.hpp"

namespace landfall {

/// Whether this process was started with a socket to MPICH's `mpiexec`.
bool has_pmi_launcher();

std::unique_ptr<Bootstrap> make_pmi_bootstrap();

}  // namespace landfall
