#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/fd.hpp"
#include "shm/job_map.hpp"

// How `landfall status` reaches an engine of its machine. It connects, and sends nothing. If both
// belong to one user, the engine sends its version and a line break, then a JobReport, and hangs
// up.

namespace landfall {

/// Does not wait in accept().
Fd listen_for_status(const JobKey& key);

/// The names of the sockets in this network namespace, by a number that all engines of a job share.
std::map<std::string, std::vector<std::string>> list_status_sockets();
/// Empty if this user does not listen there, or too many have called. It does not wait.
Fd connect_for_status(const std::string& name);

}  // namespace landfall
