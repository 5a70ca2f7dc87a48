// Launchers that are told to end, and a model of the way that their pieces take.

#include <algorithm>

#include "world.hpp"

namespace restart_sim {

using namespace std::chrono_literals;

bool World::has_leavers() const {
  return std::ranges::any_of(machines_, [](const Machine& each) {
    return each.launcher && each.launcher->agreement.status().is_leaving;
  });
}

void World::tell_to_end(int index) {
  Machine& machine = machines_[index];
  trace("{} is told to end", index);
  machine.launcher->agreement.leaving().note_shutdown();
  // That cancels the run.
  was_user_told_ |= std::ranges::all_of(machines_, [](const Machine& each) {
    return !each.launcher || each.launcher->agreement.status().is_leaving;
  });
  machine.has_input = true;
  if (machine.launcher->program != nullptr) fail_ranks(machine, "interrupted");
}

/// In a job that must succeed, the network is whole, and a launcher that knows of the run stays.
/// Followers may lose their coordinators, but only together with them, and while the job runs.
void World::strike_with_shutdowns() {
  next_fault_ = now_ + dice_.up_to(dice_.chance(0.5) ? 300ms : 2 * mean_gap_);
  const bool is_whole = !has_leavers() && may_lose_memory();
  const landfall::Succession succession = rules_.succession();
  std::vector<int> stayers;
  for (int index = 0; index < count_; ++index) {
    if (!machines_[index].launcher) continue;
    const Status& status = machines_[index].launcher->agreement.status();
    if (!status.is_leaving && status.caught_up && (is_whole || succession.is_standing(index)))
      stayers.push_back(index);
  }
  if (must_succeed_ && (stayers.empty() || !is_calm() || faults_left_ <= 1)) return;
  const int spared = must_succeed_ ? stayers[dice_.below(static_cast<int>(stayers.size()))] : -1;
  const double share = dice_.fraction();
  for (int index = 0; index < count_; ++index) {
    if (index != spared && machines_[index].launcher && dice_.chance(share)) tell_to_end(index);
  }
  whole_since_ = kNever;
  --faults_left_;
  ++result_.faults;
}

void World::strike_in_turn() {
  if (has_leavers() || faults_left_ <= 1) return;
  if (unrolled_.empty()) {
    if (!may_lose_memory()) return;
    for (int index = 0; index < count_; ++index)
      unrolled_.insert(unrolled_.begin() + dice_.below(index + 1), index);
  }
  // All at once would cancel the job.
  int group = dice_.chance(0.7) ? 1 : 1 + dice_.below(count_ - 1);
  for (; group > 0 && !unrolled_.empty(); --group, unrolled_.pop_back())
    tell_to_end(unrolled_.back());
  if (dice_.chance(0.2)) next_fault_ = now_ + dice_.up_to(2 * mean_gap_);
  whole_since_ = kNever;
  if (unrolled_.empty()) --faults_left_;
  ++result_.faults;
}

/// Takes some milliseconds or several seconds, by the launcher.
void World::hand_on(int index) {
  Launcher& leaver = *machines_[index].launcher;
  const std::optional<landfall::LauncherId> id = leaver.agreement.leaving().heir();
  if (!id) return;
  const auto machine = std::ranges::find_if(machines_, [&](const Machine& each) {
    return each.launcher && each.launcher->agreement.status().id() == id;
  });
  if (machine == machines_.end() || now_ < machine->paused_until) return;
  const auto other = static_cast<int>(machine - machines_.begin());
  Launcher& heir = *machine->launcher;
  const landfall::LauncherId from = leaver.agreement.status().id();
  if (now_ < link(index, other).cut_until || !heir.agreement.leaving().may_inherit_from(from))
    return;
  const bool had_all = leaver.heir == id;
  if (!had_all && dice_.chance(from.incarnation % 4 == 0 ? 0.005 : 0.5)) {
    heir.ledger.inherit(leaver.ledger.bequeath());
    heir.agreement.leaving().note_inheritance(from, heir.ledger.holdings());
    machine->has_input = true;
    leaver.heir = *id;
    trace("{} has the pieces of {}", other, index);
  }
  if (now_ < link(other, index).cut_until) return;
  using enum landfall::HeirAnswer;
  leaver.agreement.leaving().note_answer(had_all ? has_all : has_more);
  machines_[index].has_input |= had_all;
}

}  // namespace restart_sim
