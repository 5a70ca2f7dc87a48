#include "launcher/restart/job_register.hpp"

#include "landfall/error.hpp"

namespace landfall {
namespace {

std::uint32_t count_of(const JobName& job, std::uint64_t command) {
  return job.counts.contains(command) ? job.counts.at(command) : 0;
}

}  // namespace

void JobRegister::note_forming(int rank, std::uint64_t command, const CheckpointId& last,
                               Sequel& sequel) {
  const std::uint32_t first = first_formed_.try_emplace({rank, command}, joined_).first->second;
  if (!is_of_this_attempt(last) || !sequel.has_left) return;
  // A script that skips what has finished will begin with this Job, just as it once led up to the
  // checkpoint's.
  if (first < joined_at_owners_end_) sequel.is_ambiguous = true;
}

void JobRegister::note_join(std::uint64_t job, std::uint64_t command, const CheckpointId& last,
                            Sequel& sequel) {
  if (open_.contains(job)) return;
  ++joined_;
  ++counts_[command];
  open_[job] = {command, counts_};
  // The script is past the base's finished Job, so it skips that one.
  if (!is_of_this_attempt(last) && sequel.has_left &&
      counts_[command] > count_of(base_.owner, command)) {
    base_.sequel.is_ambiguous = sequel.is_ambiguous = true;
  }
}

void JobRegister::note_leave(std::uint64_t job, const CheckpointId& last, Sequel& sequel) {
  // One rank's word is enough: none has left before all have called for it.
  const auto left = open_.extract(job);
  if (left.empty()) return;
  if (!is_of_this_attempt(last)) {
    // The base's own Job may have run to its end without a restore or a checkpoint.
    const JobName& name = left.mapped();
    if (name.command == base_.owner.command &&
        count_of(name, name.command) == count_of(base_.owner, name.command)) {
      sequel.merge({.has_left = true, .is_ambiguous = true});
    }
    return;
  }
  if (job != last.job) return;
  joined_at_owners_end_ = joined_;
  sequel.has_left = true;
}

const JobName& JobRegister::name_of(std::uint64_t job) const {
  const auto found = open_.find(job);
  if (found == open_.end()) throw Error(Code::startup, "its Job has not joined");
  return found->second;
}

JobRegister::Verdict JobRegister::judge(std::uint64_t job) {
  const JobName& asker = name_of(job);
  const Verdict verdict = judge(asker);
  if (verdict.claim == Claim::refused) refused_.insert(asker.command);
  return verdict;
}

/// Only a Job that is sure to be the checkpoint's own gets it, and only one that is sure to be
/// another, which comes after it, may start from the beginning.
JobRegister::Verdict JobRegister::judge(const JobName& asker) const {
  if (!base_.exists()) return {Claim::none};
  const auto refuse = [](const char* reason) { return Verdict{Claim::refused, reason}; };
  const JobName& owner = base_.owner;
  const Sequel& sequel = base_.sequel;
  const bool is_at_or_past_owner = count_of(asker, owner.command) >= count_of(owner, owner.command);
  if (asker.command != owner.command && is_at_or_past_owner) return {Claim::none};
  if (count_of(asker, asker.command) > count_of(owner, asker.command)) {
    if (is_at_or_past_owner || sequel.has_left) return {Claim::none};
    return refuse("a program with another command line made it");
  }
  if (!is_at_or_past_owner) return refuse("a later Job made it");
  // To skip the finished Job looks just like running it again, unless no other was to follow.
  if (sequel.is_ambiguous || (sequel.has_left && !sequel.has_ended)) {
    return refuse(
        "its Job has finished, and this may be the next one of the same command line; let the "
        "script skip finished Jobs, and give each its own arguments");
  }
  // The one that was refused may have been the owner, under a lower count.
  if (refused_.contains(asker.command)) {
    return refuse("an earlier Job of the same command line may have made it");
  }
  return {Claim::granted};
}

}  // namespace landfall
