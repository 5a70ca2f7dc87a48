#include "cli/finished.hpp"

#include "base/log.hpp"
#include "bootstrap/launcher_ending.hpp"
#include "checkpoint/disk/folder.hpp"
#include "checkpoint/disk/posix_storage.hpp"
#include "landfall/error.hpp"

namespace landfall {

int run_finished(const std::optional<std::string>& dir, bool has_succeeded) {
  if (!dir) return has_last_program_finished() ? 0 : 1;
  if (dir->empty()) throw Error(Code::invalid_argument, "the folder's name is empty");
  disk::PosixStorage storage;
  const disk::Path path = (std::filesystem::absolute(*dir) / "").parent_path();
  auto jobs =
      disk::Folder::all_in(storage, path, [](const disk::DiskError& error) { throw error; });
  if (const auto own = disk::Folder::at(storage, path); own.is_used()) jobs.push_back(own);
  if (jobs.empty())
    throw Error(Code::invalid_argument,
                fmt::format("no job has had '{}' as its --checkpoint-dir", *dir));
  int status = 0;
  for (const disk::Folder& job : jobs) {
    if (has_succeeded ? job.has_reached_end() : job.is_finished()) continue;
    log_line(
        "{} has not finished{}", disk::name_job(job.job_name()),
        job.has_left() ? ": it has left, but not every rank is known to have exited with 0" : "");
    status = 1;
  }
  return status;
}

}  // namespace landfall
