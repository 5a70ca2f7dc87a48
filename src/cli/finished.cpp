#include "cli/finished.hpp"

#include "base/log.hpp"
#include "bootstrap/launcher_ending.hpp"
#include "checkpoint/disk/finished_mark.hpp"
#include "checkpoint/disk/owners.hpp"
#include "checkpoint/disk/posix_storage.hpp"
#include "checkpoint/run_end.hpp"
#include "landfall/error.hpp"
#include "settings/settings.hpp"

namespace landfall {
namespace {

/// `dir` may also be one job's own folder.
std::vector<disk::Folder> find_jobs(disk::Storage& storage, const std::string& dir) {
  if (dir.empty()) throw Error(Code::invalid_argument, "the folder's name is empty");
  const disk::Path path = (std::filesystem::absolute(dir) / "").parent_path();
  auto jobs =
      disk::Folder::all_in(storage, path, [](const disk::DiskError& error) { throw error; });
  if (const auto own = disk::Folder::at(storage, path); own.is_used()) jobs.push_back(own);
  for (const disk::Folder& job : jobs) {
    if (job.has_ended()) find_owner(job, true);  // It throws if that may be another run's end.
  }
  if (!jobs.empty()) return jobs;
  throw Error(Code::invalid_argument,
              fmt::format("no job has had '{}' as its --checkpoint-dir", dir));
}

/// The script may now skip the program for good, so its results must outlive the power.
int answer_for_last_program(disk::Storage& storage) {
  const std::optional<Fields> jobs = ask_about_last_program();
  if (!jobs) return 1;
  const Settings settings = settings_from_environment();
  disk::sync_results(settings.checkpoint_dir, settings.grace);
  for (const std::string& job : *jobs) {
    const Fields fields = unpack(job);
    const disk::Folder folder(storage, fields.at(0), fields.at(1));
    if (has_ended_as(folder, std::stoull(fields.at(2)))) note_line(folder, own_line());
  }
  return 0;
}

}  // namespace

int run_finished(const std::optional<std::string>& dir) {
  disk::PosixStorage storage;
  if (!dir) return answer_for_last_program(storage);
  int status = 0;
  for (const disk::Folder& job : find_jobs(storage, *dir)) {
    if (job.is_finished()) continue;
    log_line("{} has not finished{}", disk::name_job(job.job_name()),
             job.has_ended() ? ": it has come to its end, but no caller has marked it. If mpirun "
                               "or srun has exited with 0, do that with `landfall finish`"
                             : "");
    status = 1;
  }
  return status;
}

int run_finish(const std::string& dir) {
  disk::PosixStorage storage;
  const std::vector<disk::Folder> jobs = find_jobs(storage, dir);
  for (const disk::Folder& job : jobs) {
    if (job.has_ended()) continue;
    log_line("{} has stopped before its end", disk::name_job(job.job_name()));
    return kStoppedStatus;
  }
  disk::sync_results(jobs.front().root(), settings_from_environment().grace);
  for (const disk::Folder& job : jobs) {
    mark_finished(job);
    if (!job.is_finished()) return kStoppedStatus;  // An earlier release has recorded a failure.
  }
  return 0;
}

}  // namespace landfall
