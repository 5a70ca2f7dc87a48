// Slow machines and ranks that hang, and what the launchers must do about them.

#include <algorithm>
#include <utility>

#include "world.hpp"

namespace restart_sim {

using namespace std::chrono_literals;

Program* World::running_program() {
  for (auto& [tag, program] : programs_) {
    if (program.commits() > 0 && can_communicate(program)) return &program;
  }
  return nullptr;
}

void World::strike_with_slowness() {
  Program* program = running_program();
  if (program == nullptr && must_succeed_) return;
  next_fault_ = now_ + (must_succeed_ ? 30s : dice_.up_to(mean_gap_));
  --faults_left_;
  if (program == nullptr) return;
  if (must_succeed_ && !program->has_finished()) judge_slow_machines(*program);
  ++result_.faults;
  const int kind = dice_.below(4);
  trace("slowness {}", kind);
  if (kind == 0 && !(must_succeed_ && std::exchange(has_hung_, true))) program->hang();
  if (kind == 1) slow_places_.insert(dice_.below(rules_.places));
  for (int victims = kind - 1; victims > 0; --victims)
    machines_[dice_.below(count_)].is_slow = true;
}

void World::judge_slow_machines(const Program& program) {
  const std::vector<int> members = program.machines();
  const Status& status = machines_[members.front()].launcher->agreement.status();
  if (status.history.restarts != (has_hung_ ? 1 : 0))
    throw Violation("move: the restarts are not those of the hangs");
  bool has_spare = false;
  for (int index = 0; index < count_; ++index)
    has_spare |= !machines_[index].was_left && !machines_[index].is_broken &&
                 std::ranges::count(members, index) == 0;
  for (int place = 0; place < program.nodes(); ++place) {
    const Machine& machine = machines_[members[place]];
    if (has_spare && (machine.was_left || (machine.is_slow && !unhelped_places_.contains(place))))
      throw Violation("move: a slow machine was kept beside a spare");
  }
}

void World::follow_pace(Machine& machine) {
  landfall::AttemptAgreement& agreement = machine.launcher->agreement;
  Program& program = *machine.launcher->program;
  const int place = agreement.status().history.place;
  if (machine.is_broken && program.has_joined()) {
    machines_[last_left_].was_left = false;
    return fail_ranks(machine, "the spare is broken");
  }
  agreement.note_input({.has_ended = true});
  const bool runs = program.commits() > 1 && can_communicate(program);
  const bool is_fast =
      slow_places_.empty() &&
      std::ranges::none_of(program.machines(), [&](int each) { return machines_[each].is_slow; });
  if (runs && is_fast) unhelped_places_.clear();
  agreement.pace().note_pace(program.commits(),
                             !runs ? 0 : (is_fast ? 90 : 30) + 3 * dice_.fraction());
  const bool is_slow = runs && (machine.is_slow || slow_places_.contains(place));
  program.wish_to_move(place, is_slow && agreement.pace().may_move());
  if (program.has_stopped_to_move()) agreement.note_failure("the job leaves a slow machine");
}

}  // namespace restart_sim
