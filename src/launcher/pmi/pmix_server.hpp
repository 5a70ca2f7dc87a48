#pragma once

#include "launcher/pmi/served_job.hpp"

namespace landfall {

/// Has the PMIx library serve `job` on `listener`, on threads of its own, until the process ends.
/// MPI is told to keep its files in `folder`. Throws Error.
void start_pmix_server(const ServedJob& job, int listener, const std::string& folder);

}  // namespace landfall
