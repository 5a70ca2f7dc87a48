#include "cli/checkpoints.hpp"

#include <fmt/format.h>
#include <sys/statvfs.h>

#include <nlohmann/json.hpp>
#include <random>

#include "base/log.hpp"
#include "checkpoint/disk/owners.hpp"
#include "checkpoint/disk/posix_storage.hpp"
#include "checkpoint/disk/tenancy.hpp"
#include "settings/settings.hpp"

namespace landfall {
namespace {

using disk::Folder;
using Json = nlohmann::ordered_json;

/// `dir` may also be one job's own folder. `is_closed` is told of those that cannot be read.
std::vector<Folder> find_jobs(disk::Storage& storage, const std::string& dir,
                              const std::function<void(const disk::DiskError&)>& is_closed) {
  if (!std::filesystem::is_directory(dir))
    throw Error(Code::invalid_argument, fmt::format("'{}' is not a folder", dir));
  disk::Path path = (std::filesystem::absolute(dir) / "").parent_path();
  if (path.filename() == "." || path.filename() == "..") path = std::filesystem::canonical(path);
  if (std::filesystem::exists(path / disk::kRecordFile) &&
      path.filename().string().starts_with("checkpoint-")) {
    throw Error(Code::invalid_argument,
                fmt::format("'{}' is one checkpoint; give the folder that holds it", dir));
  }
  const Folder own = Folder::at(storage, path);
  std::vector<Folder> jobs = Folder::all_in(storage, path, is_closed);
  if (own.is_used()) jobs.push_back(own);
  return jobs;
}

bool is_gone(const Folder& folder, const disk::Key& key) {
  struct statvfs unused {};  // No cache answers for this call.
  return ::statvfs(folder.path_of(key).c_str(), &unused) != 0 && errno == ENOENT;
}

Json examine(const Folder& folder, const disk::Key& key) {
  Json found{{"folder", folder.path_of(key).filename().string()}, {"state", "incomplete"}};
  if (!folder.is_sealed(key)) return found;
  try {
    const disk::Record record = folder.record_of(key);
    std::uint64_t bytes = 0;
    for (const disk::Piece& piece : record.pieces) bytes += piece.bytes;
    found["step"] = record.step;
    found["bytes"] = bytes;
    if (const auto flaw = folder.verify(key)) found["flaw"] = *flaw;
    found["state"] = "whole";
  } catch (const disk::DiskError& error) {
    if (!error.is_damage()) throw;
    if (!folder.is_sealed(key) || is_gone(folder, key))
      return nullptr;  // A running job has just removed it.
    found["state"] = "damaged";
    found["damage"] = error.what();
  }
  return found;
}

bool has_whole(const Json& checkpoints) {
  return std::any_of(checkpoints.begin(), checkpoints.end(),
                     [](const Json& each) { return each["state"] == "whole"; });
}

/// A user who may not write to a folder on FUSE cannot refresh its cached listing.
void await_fresh_listing(const Folder& folder) {
  constexpr Duration kTick = std::chrono::milliseconds(100);
  constexpr Duration kLongestCaching = std::chrono::seconds(30);
  const auto is_stale = [&] {
    return std::ranges::any_of(folder.checkpoints(),
                               [&](const disk::Key& key) { return is_gone(folder, key); });
  };
  for (Duration waited{}; is_stale(); waited += kTick, folder.storage().sleep(kTick)) {
    if (waited < kLongestCaching) continue;
    throw disk::DiskError(ESTALE,
                          "this machine has only an old listing of " + folder.path().string());
  }
}

Json examine_checkpoints(const Folder& folder) {
  Json all = Json::array();
  // A running job may replace all of them while they are read.
  for (std::vector<disk::Key> keys, now; !has_whole(all) && (now = folder.checkpoints()) != keys;) {
    keys = now;
    all.clear();
    for (const disk::Key& key : keys) {
      if (Json found = examine(folder, key); !found.is_null()) all.push_back(std::move(found));
    }
    if (!has_whole(all)) await_fresh_listing(folder);
  }
  return all;
}

Json examine(const Folder& folder) {
  disk::Identity owner;
  std::string damage;
  try {
    owner = find_owner(folder).value_or(owner);
  } catch (const disk::MixedFolder& mixed) {
    if (const auto newest = folder.newest()) owner = newest->second.owner;
    damage = mixed.what();
  }
  const bool was_whole = folder.was_whole();
  const bool is_leased = folder.claim_has(folder.last_claim(), disk::kLeaseFile);
  Json job{{"name", folder.job_name()},
           {"state", folder.is_finished() ? "finished"
                     : is_leased          ? "running or killed"
                                          : "stopped"},
           {"ranks", owner.ranks},
           {"command", owner.command},
           {"checkpoints", examine_checkpoints(folder)}};
  if (owner.ranks != 0 && owner.name != folder.job_name()) {
    damage = fmt::format(
        "these are the checkpoints of {}, which looks for them in a folder named {}",
        disk::name_job(owner.name), Folder(folder.storage(), "", owner.name).path().string());
  }
  if (was_whole && !has_whole(job["checkpoints"]))
    damage = "every checkpoint is damaged or missing";
  if (!damage.empty()) job["damage"] = damage;
  return job;
}

void print(const Json& job) {
  fmt::print("{}: {}; {} ranks of {}\n", disk::name_job(job["name"]), job.value("state", ""),
             job.value("ranks", 0), job.value("command", ""));
  if (job.contains("damage")) fmt::print("  {}\n", job.value("damage", ""));
  for (const Json& each : job["checkpoints"]) {
    const bool is_read = each.contains("step");
    fmt::print("  {:<14} {:<10} {:>12}  {}\n", is_read ? "step " + each["step"].dump() : "",
               each.value("state", ""),
               is_read ? fmt::format("{:.1f} MiB", each.value("bytes", 0.0) / (1 << 20)) : "",
               each.value("folder", ""));
    if (each.contains("damage")) fmt::print("    {}\n", each.value("damage", ""));
    if (each.contains("flaw"))
      fmt::print("    {}, but not where a restore reads\n", each.value("flaw", ""));
  }
}

/// A trial that saved nothing may have left `target`. Only what Landfall wrote may be removed.
void require_removable(const Folder& target, const disk::Tenancy::Patience& patience) {
  const auto refuse = [&](const disk::Path& path) {
    throw Error(Code::invalid_argument,
                fmt::format("{} is in the way; move it elsewhere", path.string()));
  };
  if (std::filesystem::is_symlink(target.path())) refuse(target.path());
  std::set<disk::Path> own;
  for (const std::uint64_t number : target.claims()) own.insert(target.path_of_claim(number));
  for (const disk::Key& key : target.checkpoints()) own.insert(target.path_of(key));
  for (const std::string& name : target.storage().list(target.path())) {
    if (!own.contains(target.path() / name)) refuse(target.path() / name);
  }
  disk::Tenancy(target, {}).require_idle(patience);
  if (target.has_sealed()) refuse(target.path());  // Its job has saved during that wait.
}

}  // namespace

int run_checkpoints(const std::string& dir, bool as_json) {
  disk::PosixStorage storage;
  Json jobs = Json::array();
  bool is_damaged = false;
  bool is_unread = false;
  const auto note_unread = [&](const disk::DiskError& error) {
    log_line("{}", error.what());
    is_unread = true;
  };
  for (const Folder& folder : find_jobs(storage, dir, note_unread)) {
    jobs.push_back(examine(folder));
    is_damaged |= jobs.back().contains("damage");
    for (const Json& each : jobs.back()["checkpoints"]) is_damaged |= each.contains("damage");
    if (!as_json) print(jobs.back());
  }
  if (as_json) {
    fmt::print("{}\n", Json{{"jobs", jobs}}.dump(-1, ' ', false, Json::error_handler_t::replace));
  } else if (jobs.empty() && !is_unread) {
    fmt::print("{} holds no checkpoints\n", dir);
  }
  return is_unread ? 2 : is_damaged ? 1 : 0;
}

int resume_as(const std::string& dir, const std::string& name) {
  disk::PosixStorage storage;
  std::vector<Folder> jobs = find_jobs(storage, dir, [](const disk::DiskError&) {});
  // Other jobs' folders may be closed. These two throw if they are.
  for (const std::string& each : {parse_job_name(name), std::string()})
    storage.list(Folder(storage, dir, each).path());
  const auto named = std::ranges::find(jobs, parse_job_name(name), &Folder::job_name);
  std::optional<Folder> short_run;
  if (named != jobs.end() && (named->has_ended() || named->is_reopened())) short_run = *named;
  std::erase_if(jobs, [](const Folder& each) { return !each.has_sealed(); });
  auto source = std::ranges::find(jobs, parse_job_name(name), &Folder::job_name);
  if (source == jobs.end()) source = std::ranges::find(jobs, "", &Folder::job_name);
  // `dir` picks a job if it is that job's own folder.
  if (source == jobs.end() && !jobs.empty() && std::filesystem::equivalent(jobs.back().path(), dir))
    source = jobs.end() - 1;
  // A finished run may be an earlier member of an ensemble, and a reopened one of the same line.
  const auto is_unfinished = [&](const Folder& each) {
    return !each.is_finished() && !(short_run && each.is_reopened());
  };
  if (source == jobs.end() && std::ranges::count_if(jobs, is_unfinished) == 1)
    source = std::ranges::find_if(jobs, is_unfinished);
  // One that has ended before its first checkpoint begins again.
  if (source == jobs.end() && short_run) source = jobs.insert(jobs.end(), *short_run);
  const auto owner = source == jobs.end() ? std::nullopt : find_owner(*source, true);
  if (!owner) {
    throw Error(Code::invalid_argument, fmt::format("{} holds no checkpoint of job '{}', of a job "
                                                    "with no name, or of just one unfinished job. "
                                                    "To pick one, give its own folder, DIR/NAME",
                                                    dir, name));
  }
  if (source->has_sealed() && !source->newest()) {
    throw Error(Code::invalid_argument, fmt::format("every checkpoint in {} is damaged or missing",
                                                    source->path().string()));
  }
  std::random_device random;
  disk::Claim claim{.owner = *owner,
                    .id = std::uniform_int_distribution<std::uint64_t>()(random),
                    .host = disk::kAdoptingHost,
                    .boot = {}};
  claim.owner.name = name;
  claim.owner.program.clear();
  for (const disk::Key& key : source->checkpoints()) claim.adopted.insert(key.id);
  // A job that is just ending may still add one.
  if (const auto last = source->claim(source->last_claim())) claim.adopted.insert(last->id);
  const Settings settings = settings_from_environment();
  const disk::Tenancy::Patience patience{settings.silence / 3 * 5, settings.grace};
  const Folder target(storage, source->root(), name);
  const bool moves = target.path() != source->path();
  if (moves) require_removable(target, patience);
  disk::Tenancy tenancy(*source, claim);
  tenancy.take(disk::Tenancy::Right::adopt, patience);
  tenancy.release(false);
  if (moves) {
    require_removable(target, patience);  // take() may have waited for long.
    storage.remove(target.path());
    storage.rename(source->path(), target.path());
  }
  storage.sync_folder(source->root());
  fmt::print("{} ranks with LANDFALL_JOB={} will go on from the checkpoints of {} in {}\n",
             owner->ranks, name, disk::name_job(source->job_name()), source->root().string());
  return 0;
}

}  // namespace landfall
