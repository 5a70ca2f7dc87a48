#include "launcher/run_marks.hpp"

#include <algorithm>
#include <future>
#include <set>
#include <thread>

#include "base/hash.hpp"
#include "base/log.hpp"
#include "base/shell.hpp"
#include "checkpoint/disk/finished_mark.hpp"
#include "checkpoint/disk/owners.hpp"
#include "checkpoint/disk/posix_storage.hpp"
#include "checkpoint/disk/writer_link.hpp"
#include "checkpoint/run_end.hpp"

namespace landfall {
namespace {

template <class Work>
auto ask_disk(Duration patience, Work work) {
  constexpr Duration kTick = std::chrono::milliseconds(50);
  std::packaged_task<decltype(work())()> task(std::move(work));
  auto done = task.get_future();
  std::thread thread(std::move(task));
  // Counting ticks leaves out the time for which this process is suspended.
  for (Duration waited{}; done.wait_for(kTick) != std::future_status::ready; waited += kTick) {
    if (waited < patience) continue;
    thread.detach();
    throw disk::DiskError(ETIMEDOUT, "the folder of checkpoints does not answer");
  }
  thread.join();
  return done.get();
}

/// A link in the working folder, to a folder of checkpoints that only the line's script has named.
std::filesystem::path name_signpost(std::uint64_t line) {
  return fmt::format(".landfall-line-{:016x}", line);
}

void put_up_signpost(std::uint64_t line, const std::string& root) {
  // In a folder that the user cannot write to, the script empties no results either.
  std::error_code ignored;
  if (std::filesystem::read_symlink(name_signpost(line), ignored) == root) return;
  std::filesystem::remove(name_signpost(line), ignored);
  std::filesystem::create_symlink(root, name_signpost(line), ignored);
}

/// The jobs that the line's script has skipped count too, if `landfall finished` said yes for them.
void mark_line(const std::vector<disk::Folder>& folders, std::uint64_t line) {
  for (const disk::Folder& folder : folders) {
    if (has_line(folder, line)) mark_finished(folder);
  }
}

void mark_all(const EndedJobs& ended, const std::string& own_root, std::uint64_t line) {
  disk::PosixStorage storage;
  std::set<std::string> roots;
  if (!own_root.empty()) roots.insert(own_root);
  std::vector<disk::Folder> own;
  for (const auto& [job, id] : ended) {
    if (roots.insert(job.first).second) put_up_signpost(line, job.first);
    const disk::Folder folder(storage, job.first, job.second);
    if (has_ended_as(folder, id)) note_line(own.emplace_back(folder), line);
  }
  // Only now, so that one mark proves that all of the line's jobs are noted.
  std::ranges::for_each(own, disk::mark_finished);
  for (const std::string& root : roots) mark_line(disk::Folder::all_in(storage, root), line);
}

/// Empty unless the line has finished a job in `root`.
std::string describe_repeat(const Launch& launch, const Settings& settings,
                            const std::string& root) {
  disk::PosixStorage storage;
  const std::uint64_t line = hash_line(launch, settings.job);
  const auto folders = disk::Folder::all_in(storage, root);
  const auto found = std::ranges::find_if(folders, [&](const disk::Folder& each) {
    // The job may have had its name from its script, and a full disk takes no line.
    const bool is_own =
        has_line(each, line) || (each.job_name() == settings.job &&
                                 (has_line(each, hash_line(launch, "")) || !has_any_line(each)));
    return is_own && each.is_finished();
  });
  if (found == folders.end()) return "";
  try {
    mark_line(folders, line);  // Its launcher may have been killed between two marks.
  } catch (const disk::DiskError&) {
    // The refusal holds all the same.
  }
  return fmt::format(
      "this line has finished {} in {} before, so nothing is started. {}. A loop can skip it with "
      "`landfall finished {}`",
      disk::name_job(found->job_name()), root, advise_after_end(*found),
      quote_for_shell(found->path()));
}

}  // namespace

std::uint64_t hash_line(const Launch& launch, const std::string& job) {
  const std::uint64_t command = hash_text(pack(launch.command));
  if (!job.empty()) return hash_text(job, command);
  std::error_code ignored;
  return hash_of(command, launch.layout.ranks(),
                 hash_text(std::filesystem::current_path(ignored).native()));
}

bool has_line_finished(const Launch& launch, const Settings& settings) try {
  std::error_code ignored;
  const std::string posted =
      std::filesystem::read_symlink(name_signpost(hash_line(launch, settings.job)), ignored);
  if (settings.checkpoint_dir.empty() && posted.empty()) return false;
  // The other launchers may be waiting for this one.
  const std::string repeat = ask_disk(settings.startup_timeout / 2, [=] {
    disk::watch_results();
    std::string found;
    for (const std::string& root : {settings.checkpoint_dir, posted}) {
      if (found.empty() && !root.empty()) found = describe_repeat(launch, settings, root);
    }
    return found;
  });
  if (!repeat.empty()) log_line("{}", repeat);
  return !repeat.empty();
} catch (const disk::DiskError& error) {
  // The ranks meet a lasting error too, and report it. And a run under way must outlive its disk.
  if (!error.may_pass() || (launch.seat && launch.restarts.max_restarts > 0)) return false;
  throw Error(Code::startup,
              fmt::format("cannot tell whether this line has finished, so nothing is "
                          "started: {}",
                          error.what()));
} catch (const disk::Refusal&) {
  return false;  // A later release's folder lies there, which its own job refuses.
}

int conclude_run(const Launch& launch, const Settings& settings, const EndedJobs& ended,
                 bool has_stopped) try {
  if (has_stopped) {
    log_line("the run has stopped before its end");
    return kStoppedStatus;
  }
  if (ended.empty() && settings.checkpoint_dir.empty()) return 0;
  ask_disk(disk::patience_of(settings), [=, line = hash_line(launch, settings.job)] {
    mark_all(ended, settings.checkpoint_dir, line);
  });
  return 0;
} catch (const disk::DiskError& error) {
  log_line("the run has finished, but its folder may not say so, and would be resumed: {}",
           error.what());
  return 0;
}

}  // namespace landfall
