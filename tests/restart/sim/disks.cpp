// The machines' local disks, and the job's folder.

#include <algorithm>

#include "world.hpp"

namespace restart_sim {

using namespace std::chrono_literals;

/// Some get the folder on their command line, and the others learn of it from their ranks.
landfall::AttemptRules World::rules_for_launcher() {
  landfall::AttemptRules rules = rules_;
  rules.has_disk = folder_.exists && vote_dice_.chance(0.5);
  return rules;
}

std::shared_ptr<const Status> World::as_received(const Status& status) const {
  if (!has_disks_) return std::make_shared<Status>(status);
  landfall::StatusReader reader(rules_.places, rules_.places + rules_.spares);
  const std::optional<Status> read = reader.read(encode(status));
  if (!read) throw Violation("message: a status could not be read");
  return std::make_shared<Status>(*read);
}

void World::fail_to_write(Machine& machine) {
  landfall::AttemptAgreement& agreement = machine.launcher->agreement;
  const Status& status = agreement.status();
  const bool is_its_own = machine.vote_on_disk.id == status.vote.id;
  agreement.votes().note_recorded(is_its_own ? machine.vote_on_disk : landfall::Vote{});
  machine.has_input = true;
  const Program* program = machine.launcher->program;
  if (!agreement.votes().is_record_awaited() || (program != nullptr && program->has_joined()))
    return;
  if (!agreement.votes().do_without_disk() && agreement.votes().has_hung_disk()) {
    agreement.leaving().note_shutdown();
    if (program != nullptr) fail_ranks(machine, "its disk has failed");
  }
  if (is_its_own && machine.vote_on_disk.id != status.vote.id)
    trace("launcher {} gives up its vote", machine.rank);
}

void World::write_to_disk(Machine& machine) {
  Launcher& launcher = *machine.launcher;
  machine.has_seen_checkpoint |= launcher.program != nullptr && launcher.program->commits() > 0;
  if (disks_fail_ && !must_succeed_ && vote_dice_.chance(0.01)) machine.has_dead_disk = true;
  if (machine.has_dead_disk) return fail_to_write(machine);
  const double speed = launcher.agreement.status().incarnation % 4 == 0 ? 0.05 : 0.8;
  if (vote_dice_.chance(speed)) machine.vote_on_disk = machine.record;
  const bool is_renounced = disks_fail_ && machine.vote_on_disk.id != machine.record.id;
  if (is_renounced) machine.vote_on_disk = machine.record;
  machine.has_input |= launcher.agreement.status().recorded != machine.vote_on_disk;
  launcher.agreement.votes().note_recorded(machine.vote_on_disk);
}

void World::reboot(Machine& machine) {
  if (!has_disks_ || vote_dice_.chance(0.2)) {
    machine.vote_on_disk = {};
    machine.trace = {};
    machine.has_seen_checkpoint = false;
  }
  machine.record = machine.vote_on_disk;
}

void World::strike_most_machines() {
  const double share = dice_.chance(0.3) ? 1 : 0.7;
  for (int index = 0; index < count_; ++index) {
    if (!machines_[index].launcher || !dice_.chance(share)) continue;
    trace("{} is lost", index);
    lose_memory(index, dice_.chance(0.5));
    if (dice_.chance(0.9)) machines_[index].boots_at = now_ + dice_.up_to(3s);
  }
  next_fault_ = now_ + dice_.up_to(15s);
  --faults_left_;
  ++result_.faults;
}

void World::judge_new_job(const landfall::AttemptPlan& plan) const {
  // With names, a restore gets what is in the folder, or an error. A success frees the id, and the
  // Judge has checked that every rank had exited with 0.
  if (was_user_told_ || result_.succeeded || !plan.base.names.empty()) return;
  for (const Machine& each : machines_) {
    if (each.launcher && each.has_seen_checkpoint &&
        plan.has_member(each.launcher->agreement.status().incarnation))
      throw Violation("P8: began afresh on a machine that had seen a checkpoint");
  }
}

}  // namespace restart_sim
