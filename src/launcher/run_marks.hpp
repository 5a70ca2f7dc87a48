#pragma once

#include <map>
#include <string>
#include <utility>

#include "launcher/launch.hpp"
#include "settings/settings.hpp"

// What `landfall run` reads and writes in the folders of its jobs, as their outermost caller. A
// stalled disk holds these up only for a while.

namespace landfall {

/// --checkpoint-dir, which may be empty, and the job's name.
using JobFolder = std::pair<std::string, std::string>;
/// With the id of the last Job that has ended there.
using EndedJobs = std::map<JobFolder, std::uint64_t>;

/// A hash of the command and of the launcher's name for the job. Without one, the number of ranks
/// and the working folder stand in for it.
std::uint64_t hash_line(const Launch& launch, const std::string& job);

/// Whether this line has finished a job before. Says so if it has, and throws
/// Error if the disk does not tell. From now
/// on, the working folder is watched for lost writes.
bool has_line_finished(const Launch& launch, const Settings& settings);

/// Once all ranks of the run have succeeded, and their results are synced. Marks the jobs that have
/// ended unless any has stopped, and gives the launcher's exit status.
int conclude_run(const Launch& launch, const Settings& settings, const EndedJobs& ended,
                 bool has_stopped);

}  // namespace landfall
