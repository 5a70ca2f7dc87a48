#include "cli/checkpoints.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <random>

#include "checkpoint/disk/posix_storage.hpp"
#include "checkpoint/disk/tenancy.hpp"
#include "settings/settings.hpp"

namespace landfall {
namespace {

using disk::Folder;
using Json = nlohmann::ordered_json;

std::vector<Folder> find_jobs(disk::Storage& storage, const std::string& dir) {
  if (!std::filesystem::is_directory(dir))
    throw Error(Code::invalid_argument, fmt::format("'{}' is not a folder", dir));
  return Folder::all_in(storage, std::filesystem::absolute(dir));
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
    if (!folder.is_sealed(key)) return nullptr;  // A running job has just removed it.
    found["state"] = "damaged";
    found["damage"] = error.what();
  }
  return found;
}

Json examine(const Folder& folder) {
  const disk::Identity owner = folder.owner().value_or(disk::Identity{});
  const std::vector<std::uint64_t> claims = folder.claims();
  const bool is_leased = !claims.empty() && folder.claim_has(claims.front(), disk::kLeaseFile);
  Json job{{"name", folder.job_name()},
           {"state", folder.is_finished() ? "finished"
                     : is_leased          ? "running or killed"
                                          : "stopped"},
           {"ranks", owner.ranks},
           {"command", owner.command},
           {"checkpoints", Json::array()}};
  for (const disk::Key& key : folder.checkpoints()) {
    if (Json found = examine(folder, key); !found.is_null())
      job["checkpoints"].push_back(std::move(found));
  }
  return job;
}

void print(const Json& job) {
  fmt::print("{}: {}; {} ranks of {}\n", disk::name_job(job["name"]), job.value("state", ""),
             job.value("ranks", 0), job.value("command", ""));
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

}  // namespace

int run_checkpoints(const std::string& dir, bool as_json) {
  disk::PosixStorage storage;
  Json jobs = Json::array();
  bool is_damaged = false;
  for (const Folder& folder : find_jobs(storage, dir)) {
    jobs.push_back(examine(folder));
    for (const Json& each : jobs.back()["checkpoints"]) is_damaged |= each.contains("damage");
    if (!as_json) print(jobs.back());
  }
  if (as_json) {
    fmt::print("{}\n", Json{{"jobs", jobs}}.dump(-1, ' ', false, Json::error_handler_t::replace));
  } else if (jobs.empty()) {
    fmt::print("{} holds no checkpoints\n", dir);
  }
  return is_damaged ? 1 : 0;
}

int resume_as(const std::string& dir, const std::string& name) {
  disk::PosixStorage storage;
  std::vector<Folder> jobs = find_jobs(storage, dir);
  std::erase_if(jobs, [](const Folder& each) { return !each.has_sealed(); });
  auto source = std::ranges::find(jobs, parse_job_name(name), &Folder::job_name);
  if (source == jobs.end()) source = std::ranges::find(jobs, "", &Folder::job_name);
  const auto owner = source == jobs.end() ? std::nullopt : source->owner();
  if (!owner) {
    throw Error(
        Code::invalid_argument,
        fmt::format("{} holds no checkpoint of job '{}', or of a job with no name", dir, name));
  }
  std::random_device random;
  disk::Claim claim{.owner = *owner,
                    .id = std::uniform_int_distribution<std::uint64_t>()(random),
                    .host = "a machine that runs `landfall checkpoints`",
                    .boot = {}};
  claim.owner.name = name;
  claim.owner.program.clear();
  const Settings settings = settings_from_environment();
  disk::Tenancy tenancy(*source, claim);
  tenancy.take(disk::Tenancy::Right::adopt, {settings.silence / 3 * 5, settings.grace});
  tenancy.release(false);
  storage.rename(source->path(), Folder(storage, source->root(), name).path());
  storage.sync_folder(source->root());
  fmt::print("{} ranks with LANDFALL_JOB={} will go on from {}\n", owner->ranks, name, dir);
  return 0;
}

}  // namespace landfall
