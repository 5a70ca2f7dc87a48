#include "checkpoint/disk/owners.hpp"

#include <fmt/format.h>

#include <map>

#include "base/shell.hpp"

namespace landfall::disk {
namespace {

using Claims = std::map<std::uint64_t, Claim, std::greater<>>;

Claims read_claims(const Folder& folder) {
  Claims claims;
  for (const std::uint64_t number : folder.claims()) {
    const std::optional<Claim> claim = folder.claim(number);
    if (claim && !folder.awaits_rename(*claim)) claims.emplace(number, *claim);
  }
  return claims;
}

Identity owner_of(const Key& key, const Record& record, const Claims& claims) {
  for (const auto& [number, claim] : claims) {
    if (claim.is_adoption() && number > key.claim &&
        (claim.adopted.empty() || claim.adopted.contains(key.id)))
      return claim.owner;
  }
  return record.owner;
}

/// Each claim lists all runs that had the folder before it. One that is gone proves nothing.
bool is_of_own_past(const Key& key, const Claims& claims) {
  const auto found = claims.find(key.claim);
  if (found == claims.end()) return true;
  const std::uint64_t run = found->second.run_or_id();
  const Claim& newest = claims.begin()->second;
  if (newest.lineage.contains({key.claim, key.id})) return true;
  // In a copy without claims, 0.5.0 gave an adoption the number 1, which its checkpoints may have.
  return (found->second.id == key.id || (key.claim == 1 && found->second.is_adoption())) &&
         (run == newest.run_or_id() || newest.superseded.contains(run));
}

/// Whether another claim had that number. One that the lineage does not reach proves nothing.
bool contradicts(const Key& key, const Lineage& lineage) {
  const auto first = lineage.lower_bound({key.claim, 0});
  return first != lineage.end() && first->first == key.claim &&
         !lineage.contains({key.claim, key.id});
}

/// Whether anything shows that the checkpoint is of the run that the folder's newest files are of.
/// `lineage` is the newest that a record has.
bool is_tied(const Key& key, const Key& newest, const Lineage& lineage, const Claims& claims) {
  const std::pair own(key.claim, key.id);
  const auto shares_lineage = [&](std::uint64_t number, std::uint64_t id) {
    return lineage.contains(own) && lineage.contains({number, id});
  };
  if (claims.empty()) return key.id == newest.id || shares_lineage(newest.claim, newest.id);
  const auto& [number, last] = *claims.begin();
  return claims.contains(key.claim) || last.lineage.contains(own) ||
         shares_lineage(number, last.id);
}

/// Empty if `mine` may have a checkpoint of `theirs`. Otherwise it goes on from "a job which".
std::string describe_difference(const Identity& theirs, const Identity& mine) {
  if (theirs.ranks != mine.ranks)
    return fmt::format("had {} ranks, and this one has {}", theirs.ranks, mine.ranks);
  if (theirs.name != mine.name) return "was " + name_job(theirs.name);
  if (!theirs.program.empty() && theirs.program != mine.program)
    return fmt::format("ran the program '{:.60}'", theirs.program);
  return "";
}

std::string resuming_line(const Path& folder, const std::string& name) {
  return fmt::format("`landfall checkpoints {} --resume-as {}`", quote_for_shell(folder),
                     name.empty() ? "NAME" : name);
}

}  // namespace

std::optional<Identity> find_owner(const Folder& folder, bool vouches) {
  const Claims claims = read_claims(folder);
  std::vector<std::pair<Key, Record>> records;
  Lineage lineage;
  for (const Key& key : folder.checkpoints()) {
    std::optional<Record> record = unless_damaged([&] { return folder.record_of(key); });
    if (!record) continue;
    if (lineage.empty()) lineage = record->lineage;
    records.emplace_back(key, std::move(*record));
  }
  std::optional<Identity> newest;
  for (const auto& [key, record] : records) {
    Identity owner = owner_of(key, record, claims);
    if (!newest) newest = owner;
    // A run may have changed its size.
    if (lineage.contains({key.claim, key.id})) owner.ranks = newest->ranks;
    // Only their command lines tell apart the runs that earlier releases stored without a name.
    const bool is_alike = describe_difference(owner, *newest).empty() &&
                          (!owner.name.empty() || owner.commands == newest->commands);
    if (is_alike && is_of_own_past(key, claims) && !contradicts(key, lineage)) continue;
    throw MixedFolder(fmt::format(
        "{} holds the files of two runs, as after a copy into a used folder. Copy into an empty "
        "one, or move away one run's, such as {} of '{:.60}'",
        folder.path().string(), folder.path_of(key).filename().string(), record.owner.command));
  }
  for (const auto& [key, record] : records) {
    if (vouches || is_tied(key, records.front().first, lineage, claims)) continue;
    throw MixedFolder(fmt::format(
        "{} may hold the files of two runs: nothing ties {} to the others. Move away one run's, "
        "or go on from step {} after {}",
        folder.path().string(), folder.path_of(key).filename().string(),
        records.front().second.step, resuming_line(folder.root(), folder.job_name())));
  }
  if (!newest && !claims.empty()) newest = claims.begin()->second.owner;
  return newest;
}

void require_owner(const Folder& folder, const Identity& mine, bool allows_other_ranks) {
  Identity owner = find_owner(folder).value_or(mine);
  if (allows_other_ranks) owner.ranks = mine.ranks;
  const std::string difference = describe_difference(owner, mine);
  if (difference.empty()) return;
  throw Refusal(fmt::format(
      "{} belongs to another job, which {}. To begin afresh, choose another folder. To go on from "
      "it, {}",
      folder.path().string(), difference,
      owner.ranks != mine.ranks
          ? fmt::format(
                "start {} ranks. Another number needs a restore in which every array has a name",
                owner.ranks)
          : "run " + resuming_line(folder.root(), mine.name)));
}

void refuse_beside(const Folder& other, const Identity& mine) {
  const bool is_named = !other.job_name().empty();
  const auto newest = other.newest();
  std::string remedy;
  if (newest) {
    const std::uint64_t ranks = newest->second.owner.ranks;
    remedy = fmt::format(". If they are one job, {}run {}",
                         ranks == mine.ranks ? "" : fmt::format("give it {} ranks, and ", ranks),
                         resuming_line(is_named ? other.path() : other.root(), mine.name));
  }
  throw Refusal(fmt::format(
      "{} belongs to another job: {} has {}, and this is {}. Give each job its own folder{}",
      other.root().string(), name_job(other.job_name()),
      is_named ? "not finished" : "checkpoints there", name_job(mine.name), remedy));
}

std::string advise_after_end(const Folder& folder) {
  const char* const afresh = "For a new run, choose another name or folder";
  if (!folder.has_sealed()) return afresh;
  return fmt::format("{}. To go on from its last checkpoint, first run {}", afresh,
                     resuming_line(folder.root(), folder.job_name()));
}

Lineage trace_lineage(const Folder& folder) {
  Lineage lineage;
  for (const std::uint64_t number : folder.claims()) {
    std::optional<Claim> claim = folder.claim(number);
    if (!claim) continue;
    lineage.emplace(number, claim->id);
    lineage.merge(claim->lineage);
  }
  for (const Key& key : folder.checkpoints()) {
    if (!lineage.emplace(key.claim, key.id).second) continue;
    if (auto record = unless_damaged([&] { return folder.record_of(key); }))
      lineage.merge(record->lineage);
  }
  return lineage;
}

}  // namespace landfall::disk
