#include "launcher/run_marks.hpp"

#include <future>
#include <set>
#include <thread>

#include "base/hash.hpp"
#include "base/log.hpp"
#include "checkpoint/disk/finished_mark.hpp"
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
    throw disk::DiskError(ETIMEDOUT, "the disk does not answer");
  }
  thread.join();
  return done.get();
}

void mark_all(const EndedJobs& ended, std::set<std::string> roots, std::uint64_t line) {
  disk::PosixStorage storage;
  for (const auto& [job, id] : ended) {
    roots.insert(job.first);
    const disk::Folder folder(storage, job.first, job.second);
    if (!has_ended_as(folder, id)) continue;
    note_line(folder, line);
    mark_finished(folder);
  }
  // The script has skipped the members for which `landfall finished` said yes in an earlier shift.
  for (const std::string& root : roots) {
    for (const disk::Folder& folder : disk::Folder::all_in(storage, root)) {
      if (has_line(folder, line)) mark_finished(folder);
    }
  }
}

}  // namespace

std::uint64_t hash_line(const Launch& launch) {
  std::error_code ignored;
  return hash_of(hash_text(pack(launch.command)), launch.layout.ranks(),
                 hash_text(std::filesystem::current_path(ignored).native()));
}

bool has_line_finished(const Launch& launch, const Settings& settings) try {
  if (settings.checkpoint_dir.empty() || settings.job.empty()) return false;
  const bool has = ask_disk(settings.silence, [settings, line = hash_line(launch)] {
    disk::PosixStorage storage;
    const disk::Folder folder(storage, settings.checkpoint_dir, settings.job);
    return folder.is_finished() && has_line(folder, line);
  });
  if (has) log_line("{}", describe_repeat(settings.checkpoint_dir, settings.job));
  return has;
} catch (const disk::DiskError&) {
  return false;  // The ranks meet the same, and report it.
}

int conclude_run(const Launch& launch, const Settings& settings, const EndedJobs& ended,
                 bool has_stopped) try {
  if (has_stopped) {
    log_line("the run has stopped before its end");
    return kStoppedStatus;
  }
  std::set<std::string> roots;
  if (!settings.checkpoint_dir.empty()) roots.insert(settings.checkpoint_dir);
  if (ended.empty() && roots.empty()) return 0;
  ask_disk(disk::patience_of(settings),
           [=, line = hash_line(launch)] { mark_all(ended, roots, line); });
  return 0;
} catch (const disk::DiskError& error) {
  log_line("the run has finished, but its folder may not say so, and would be resumed: {}",
           error.what());
  return 0;
}

}  // namespace landfall
