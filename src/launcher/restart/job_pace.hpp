#pragma once

#include "launcher/restart/restart_budget.hpp"

namespace landfall {

/// Whether a running attempt should leave a slow machine or grow, and when it has stalled.
class JobPace : AgreementPart {
 public:
  JobPace(LauncherState& state, const RestartBudget& budget)
      : AgreementPart(state), budget_(budget) {}

  void begin_pace(bool is_new_member);
  /// `steps` grows with each step of any rank here.
  void note_pace(std::uint64_t steps, double steps_per_second);
  /// This time does not count towards --step-timeout.
  void note_suspension() { stepped_at_ = state_.awake; }
  /// On node 0: whether another attempt here would get the same standard input.
  void note_repeatable_input(bool is_repeatable) { is_input_repeatable_ = is_repeatable; }
  void note_end(const Reaping& reaping);

  void list_spares();
  void judge_moves();
  void judge_growth();
  void watch_steps();

  /// Whether the job should leave this machine at its next checkpoint, if the machine is slow.
  bool may_move() const;
  /// On node 0: whether the job should take more nodes at its next checkpoint.
  bool wants_to_grow() const { return self_.phase == LauncherPhase::running && wants_to_grow_; }
  bool is_shrunk() const { return self_.history.shortfall > 0; }
  /// As in Outlook.
  const std::vector<int>& spares() const;
  bool is_moving() const;

 private:
  bool is_long_unheard(const Member& member) const;

  const RestartBudget& budget_;
  std::uint64_t steps_ = 0;
  double pace_ = 0;                   ///< In steps a second.
  double best_pace_ = 0;              ///< Since its node last moved.
  bool has_stopped_to_move_ = false;  ///< In the attempt of the history.
  bool is_input_repeatable_ = true;
  bool wants_to_grow_ = false;
  std::set<int> invited_;  ///< The last launchers for which it did.
  Duration spares_changed_at_{};
  Duration stepped_at_{};
  std::optional<Duration> paced_since_;  ///< When this attempt first had a pace.
};

}  // namespace landfall
