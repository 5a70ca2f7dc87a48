#include "launcher/restart/ownership.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"
#include "landfall/error.hpp"

namespace landfall {
namespace {

constexpr const char* kAdvice =
    "Give each job its own name, the same in every attempt, as in: LANDFALL_JOB=member$i ./model";

std::string name_job(const std::string& name) {
  return name.empty() ? "a job with no name" : fmt::format("job '{}'", name);
}

}  // namespace

Ownership::Ownership(Checkpoint base) : base_(std::move(base)), names_(base_.names) {}

void Ownership::note_join(std::uint64_t job, std::uint64_t command, Checkpoint& last) {
  if (jobs_.contains(job)) return;
  jobs_[job] = {.command = command, .turn = ++turns_[command]};
  if (last.sequel.has_left && !last.sequel.has_ended) last.sequel.is_passed = true;
}

void Ownership::note_leave(std::uint64_t job, Checkpoint& last) {
  // One rank's word is enough: none has left before all have called for it.
  // The base's Job has a new number, and may run to its end without a restore or a checkpoint.
  if (find(job).is_like(last.owner)) last.sequel.has_left = true;
}

std::optional<std::string> Ownership::claim(std::uint64_t job, const std::string& name,
                                            Checkpoint& last) {
  Owner owner = find(job);
  if (holders_.try_emplace(name, job).first->second != job) {
    // The error may cause a restart, in which the script skips the first and this Job asks again.
    if (last.exists() && last.owner.name == name) last.sequel.is_shared = true;
    return fmt::format("is in the second job that checkpoints {}. {}",
                       name.empty() ? "without a name" : fmt::format("as '{}'", name), kAdvice);
  }
  owner.name = name;
  jobs_[job] = std::move(owner);
  names_.insert(hash_text(name));
  return std::nullopt;
}

Ownership::Verdict Ownership::judge(std::uint64_t job, const std::string& name, Pair ranks,
                                    Checkpoint& last) {
  if (holders_.contains(name) && holders_.at(name) != job) {
    // An unnamed Job that only restores needs no name. If it checkpoints, it is refused then.
    return {.refusal = name.empty() ? "" : claim(job, name, last).value_or("")};
  }
  if (!base_.names.contains(hash_text(name))) return {};
  if (!base_.exists()) return {.is_lost = true};
  if (name != base_.owner.name || base_is_replaced_) {
    return {.refusal = fmt::format(
                "cannot have the checkpoint of {}: that of {} has replaced it. Let the script skip "
                "the jobs that have finished",
                name_job(name), name_job((base_is_replaced_ ? last : base_).owner.name))};
  }
  if (const char* doubt = find_doubt(job, std::move(ranks))) {
    refused_.try_emplace(find(job).command, job);
    return {.refusal = fmt::format("cannot have the checkpoint of step {}: {}. {}", base_.step,
                                   doubt, kAdvice)};
  }
  claim(job, name, last);
  return {.is_granted = true};
}

const char* Ownership::find_doubt(std::uint64_t job, Pair ranks) const {
  const Owner& asker = find(job);
  const Sequel& sequel = base_.sequel;
  if (sequel.is_shared) return "two jobs have checkpointed under one name, or none";
  ranks.maker.commands = {std::to_string(base_.owner.command)};
  ranks.asker.commands = {std::to_string(asker.command)};
  const bool is_named = !base_.owner.name.empty();
  // A script skips finished Jobs, so one that shares a name by mistake would be the first to ask.
  const auto trait = find_difference(ranks.maker, ranks.asker, is_named && !sequel.has_left);
  if (trait == Trait::program) return "another program made it";
  if (trait == Trait::commands) return "a job with another command line made it";
  if (trait) return "a job with another folder or input file made it";
  if (is_named) return nullptr;
  // If an earlier Job was skipped, the one that was refused may have been the owner.
  const auto refused = refused_.find(asker.command);
  if (!asker.is_like(base_.owner) || (refused != refused_.end() && refused->second != job)) {
    return "another job with the same command line may have made it";
  }
  // To skip a finished Job looks just like running it again, unless no other was to follow.
  if (sequel.has_left && (sequel.is_passed || !sequel.has_ended)) {
    return "its job has finished, and this may be the next one";
  }
  return nullptr;
}

Checkpoint Ownership::describe(const CheckpointId& id, std::uint64_t step) const {
  return {.id = id, .step = step, .owner = find(id.job), .names = names_};
}

const Owner& Ownership::find(std::uint64_t job) const {
  const auto found = jobs_.find(job);
  if (found == jobs_.end()) throw Error(Code::startup, "its Job has not joined");
  return found->second;
}

}  // namespace landfall
