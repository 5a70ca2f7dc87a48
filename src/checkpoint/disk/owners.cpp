#include "checkpoint/disk/owners.hpp"

#include <fmt/format.h>

#include <map>

#include "checkpoint/job_traits.hpp"

namespace landfall::disk {
namespace {

using Claims = std::map<std::uint64_t, Claim, std::greater<>>;

JobTraits traits_of(const Identity& job, bool input_is_its_path) {
  const auto marks = [](const std::string& text) {
    return text.empty() ? JobTraits::Marks() : JobTraits::Marks{text};
  };
  return {.program = marks(job.program),
          .commands = {std::to_string(job.commands)},
          .folder = {job.folder},
          .input_file = marks(job.input),
          .input = {input_is_its_path ? job.input : std::to_string(job.input_hash.value_or(0))}};
}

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

/// Each claim lists all runs that had the folder before it.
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

}  // namespace

std::string describe_difference(const Identity& theirs, const Identity& mine) {
  if (theirs.ranks != mine.ranks)
    return fmt::format("had {} ranks, and this one has {}", theirs.ranks, mine.ranks);
  if (theirs.name != mine.name) return "was " + name_job(theirs.name);
  const bool has_only_path = !theirs.input_hash && !theirs.input.empty();
  JobTraits maker = traits_of(theirs, has_only_path);
  // A stored run must resume, and this is the rule under which it was stored.
  if (!theirs.input_hash && !has_only_path) maker.input.clear();
  const std::optional<Trait> trait =
      find_difference(maker, traits_of(mine, has_only_path), !mine.name.empty());
  if (!trait) return "";
  if (trait == Trait::program) return fmt::format("ran the program '{}'", theirs.program);
  if (trait == Trait::commands)
    return fmt::format("had other command lines, with '{}' on rank 0", theirs.command);
  if (trait == Trait::folder) return "ran in " + theirs.folder;
  if (trait == Trait::input_file || has_only_path) return "read its input from " + theirs.input;
  return kOtherInput;
}

std::optional<Identity> find_owner(const Folder& folder) {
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
    if (!newest->input_hash) owner.input_hash.reset();  // An earlier release ran the last shift.
    if (describe_difference(owner, *newest).empty() && is_of_own_past(key, claims) &&
        !contradicts(key, lineage))
      continue;
    throw MixedFolder(fmt::format(
        "{} holds the files of two runs, as after a copy into a used folder. Copy into an empty "
        "one, or move away one run's, such as {} of '{:.60}'",
        folder.path().string(), folder.path_of(key).filename().string(), record.owner.command));
  }
  if (!newest && !claims.empty()) newest = claims.begin()->second.owner;
  return newest;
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
