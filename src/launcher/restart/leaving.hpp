#pragma once

#include "launcher/restart/planner.hpp"
#include "launcher/restart/restart_budget.hpp"

namespace landfall {

enum class HeirAnswer { has_more, has_all, refuses };

/// A launcher whose machine is going away: who takes its pieces, and when it may exit.
class Leaving : AgreementPart {
 public:
  Leaving(LauncherState& state, const RestartBudget& budget)
      : AgreementPart(state), budget_(budget) {}

  /// This machine is going away. The launcher leaves once its ranks are gone and an heir has its
  /// pieces, and the others go on.
  void note_shutdown();
  /// Before its ranks are reaped: no attempt can follow, so it ends with the run.
  void call_off_shutdown() { self_.is_leaving = false; }
  /// The launcher that is to get this one's pieces now.
  std::optional<LauncherId> heir() const;
  void note_answer(HeirAnswer answer);
  bool may_inherit_from(const LauncherId& id) const;
  /// All pieces of that launcher have come, and are among these.
  void note_inheritance(const LauncherId& from, std::vector<Holding> holdings);
  /// Once it has left with no heir, and heard of nobody who stays: the checkpoint, if there is one.
  const Checkpoint& last_checkpoint() const { return last_checkpoint_; }
  /// Once it is over: whether the others may go on, and so need its vote from a successor.
  bool may_have_successor() const;
  bool leaves_with_all() const { return leaves_with_all_; }
  bool hears_a_leaver() const;
  bool hears_a_member_that_stays() const;

  void judge_whether_all_leave();
  void offer_heirs();
  void choose_heir();
  void wait_to_leave();

 private:
  Launchers list_stayers() const;
  bool is_cancelled() const;
  bool runs_without_this_one() const;
  bool hears_that_all_leave() const;
  void give_up_checkpoint();

  const RestartBudget& budget_;
  bool leaves_with_all_ = false;
  Checkpoint last_checkpoint_;
  Duration told_to_end_at_{};
  Duration stayer_seen_at_{};
  Duration heir_wanted_at_{};  ///< When it last heard of any launcher with pieces to hand on.
  Duration heir_seen_at_{};    ///< When an heir was last chosen, given up, or heard to take more.
  Duration handed_at_{};       ///< Only the last of these.
};

}  // namespace landfall
