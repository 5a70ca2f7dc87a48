#include "launcher/restart/ownership.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"
#include "bootstrap/launcher_checkpoints.hpp"
#include "checkpoint/disk/folder.hpp"
#include "landfall/error.hpp"

namespace landfall {
namespace {

constexpr const char* kOtherProgram =
    "another program made it, or this one has been built anew since. A run must keep its "
    "program, so start it from a copy if you build meanwhile";
constexpr const char* kAdvice =
    "Give each job its own name, the same in every attempt: with set_name within a program, or as "
    "in: LANDFALL_JOB=member$i ./model";

}  // namespace

using disk::name_job;

Ownership::Ownership(Checkpoint base, int shortfall, Headway headway)
    : base_(std::move(base)),
      shortfall_(shortfall),
      headway_(std::move(headway)),
      names_(base_.names) {}

void Ownership::note_join(std::uint64_t job, Checkpoint& last) {
  if (!jobs_.insert(job).second || !last.sequel.has_left) return;
  last.sequel.is_passed = true;
  // After a restart the program may skip the finished Job, and this one would be the first to ask.
  if (last.owner.name.empty() && jobs_.contains(last.id.job)) last.sequel.is_shared = true;
}

Fields Ownership::claim(std::uint64_t job, const Owner& asker, Checkpoint& last) {
  const std::string& name = asker.name;
  if (holders_.try_emplace(name, job).first->second != job) {
    // The error may cause a restart, in which the script skips the first and this Job asks again.
    if (last.exists() && last.owner.name == name) last.sequel.is_shared = true;
    return {kRefusalAnswer,
            fmt::format("is in the second job that checkpoints {}. {}",
                        name.empty() ? "without a name" : fmt::format("as '{}'", name), kAdvice)};
  }
  owners_[job] = asker;
  return {kHeldAnswer};
}

Fields Ownership::judge(std::optional<std::uint64_t> job, const Owner& asker, Checkpoint& last) {
  const auto refuse = [&](const std::string& why) -> Fields {
    return {kRefusalAnswer,
            fmt::format("cannot have the checkpoint of step {}: {}", base_.step, why)};
  };
  const std::string& name = asker.name;
  if (const auto unheld = headway_.unheld.find(hash_text(name));
      unheld != headway_.unheld.end() && unheld->second.second != asker.first_program)
    return {kRefusalAnswer, fmt::format("cannot have its checkpoint: {}", kOtherProgram)};
  // Once the name has a checkpoint, its owner is compared instead.
  const std::uint64_t first =
      headway_.programs.try_emplace(hash_text(name), asker.first_program).first->second;
  if (job && first != asker.first_program && !base_.names.contains(hash_text(name)) &&
      !holders_.contains(name))
    return {kRefusalAnswer,
            "has not the program that the run began with, which has been built anew or replaced"};
  if (!job) return {base_.names.contains(hash_text(name)) ? kLostAnswer : kNothingAnswer};
  // Only one Job may do without a name, or it could get another's checkpoint after a restart.
  if (name.empty() || holders_.contains(name)) {
    if (Fields answer = claim(*job, asker, last); answer[0] == kRefusalAnswer) return answer;
  }
  if (!base_.names.contains(hash_text(name))) return {kNothingAnswer};
  // The disk would take another build, as the next shift may have one.
  const bool is_of_base = name == base_.owner.name && base_.owner.programs != 0;
  if (!base_.exists() && !(is_of_base && has_other_programs(asker))) return {kLostAnswer};
  if (name != base_.owner.name || base_is_replaced_) {
    return {kRefusalAnswer,
            fmt::format(
                "cannot have the checkpoint of {}: that of {} has replaced it. Let the script skip "
                "the jobs that have finished",
                name_job(name), name_job((base_is_replaced_ ? last : base_).owner.name))};
  }
  if (const char* doubt = find_doubt(asker)) return refuse(fmt::format("{}. {}", doubt, kAdvice));
  claim(*job, asker, last);
  return {kCheckpointAnswer};
}

bool Ownership::differs(const Owner& asker, std::uint64_t Owner::*of_all,
                        std::uint64_t Owner::*of_first) const {
  const auto hash = base_.shortfall == shortfall_ ? of_all : of_first;
  return asker.*hash != base_.owner.*hash;
}

const char* Ownership::find_doubt(const Owner& asker) const {
  const bool is_named = !asker.name.empty();
  if (base_.sequel.is_shared) {
    return is_named ? "two jobs have checkpointed under one name"
                    : "its job had no name, and this may be another one of that program";
  }
  if (has_other_programs(asker)) return kOtherProgram;
  // A script skips finished Jobs, so one that shares a name by mistake would be the first to ask.
  if (differs(asker, &Owner::commands, &Owner::first_command) &&
      (!is_named || base_.sequel.has_left))
    return "a job with another command line made it";
  return nullptr;
}

Checkpoint Ownership::describe(const CheckpointId& id, std::uint64_t step) {
  const auto owner = owners_.find(id.job);
  if (owner == owners_.end()) throw Error(Code::startup, "its Job has claimed no name");
  names_.insert(hash_text(owner->second.name));
  return {.id = id, .step = step, .owner = owner->second, .names = names_, .shortfall = shortfall_};
}

Checkpoint Ownership::describe_unheld(std::uint32_t ballot, const Owner& owner,
                                      std::uint64_t step) {
  names_.insert(hash_text(owner.name));
  return {.id = {ballot}, .step = step, .owner = owner, .names = names_, .has_folder = true};
}

}  // namespace landfall
