#pragma once

#include "launcher/restart/launcher_state.hpp"

namespace landfall {

/// Whether another attempt may follow, and whether it uses a restart.
class RestartBudget : AgreementPart {
 public:
  explicit RestartBudget(LauncherState& state) : AgreementPart(state) {}

  /// Whether any failure of the current attempt can lead to another.
  bool may_restart() const;
  /// The same, or else whether other launchers may know of headway that this one has missed, or
  /// may try a larger job.
  bool may_others_restart() const {
    return may_restart() || ((may_have_headway_ || may_be_too_small()) && !is_cancelled());
  }
  /// The same, or else whether this attempt may turn out to have used no restart.
  bool may_run_again() const;
  /// The number of the last restart that may come without further headway.
  int last_restart() const { return self_.headway.forgiven + rules_.max_restarts; }
  /// Whether the last attempt has used the last restart, as far as is known here.
  bool is_spent() const;
  void end_unless_excused();

  void begin_attempt() { have_ranks_started_ = have_ranks_joined_ = may_have_headway_ = false; }
  /// A rank here has stored its piece of that.
  void note_stored(const Checkpoint& stored) {
    may_have_headway_ |= self_.headway.is_passed_by(stored);
  }
  void note_confirmed(const Checkpoint& confirmed);
  /// The same of one that no launcher holds.
  void note_unheld(const Checkpoint& confirmed);
  void hear_headway(const Headway& other);
  void judge_excuse(const Reaping& reaping);
  void excuse_attempt();

 private:
  bool is_cancelled() const { return self_.interrupted || state_.job_has_failed; }
  bool may_be_too_small() const { return self_.history.is_size_on_trial(self_.history.stored); }
  bool has_only_restored() const {
    const Checkpoint& stored = self_.history.stored;
    return stored.exists() && stored.origin().ballot != self_.history.ballot;
  }
  bool may_have_an_excuse() const;
  bool may_yet_be_excused();

  bool have_ranks_started_ = false;        ///< Here, in the attempt of the history.
  bool have_ranks_joined_ = false;         ///< The same.
  bool may_have_headway_ = false;          ///< The same.
  std::optional<Duration> excused_since_;  ///< The ranks here have formed no Job since.
};

}  // namespace landfall
