#pragma once

#include "launcher/restart/launcher_state.hpp"

namespace landfall {

/// Whether another attempt may follow, and whether it uses a restart.
class RestartBudget : AgreementPart {
 public:
  explicit RestartBudget(LauncherState& state) : AgreementPart(state) {}

  /// Whether any failure of the current attempt can lead to another.
  bool may_restart() const;
  /// The same, or else whether this attempt may turn out to have used no restart.
  bool may_run_again() const;
  /// Whether the last attempt has used the last restart, as far as is known here.
  bool is_spent() const;
  void end_unless_excused();

  void begin_attempt() { have_ranks_started_ = false; }
  void judge_excuse(const Reaping& reaping);
  void excuse_attempt();

 private:
  bool may_have_an_excuse() const;
  bool may_yet_be_excused();

  bool have_ranks_started_ = false;        ///< Here, in the attempt of the history.
  std::optional<Duration> excused_since_;  ///< The ranks here have formed no Job since.
};

}  // namespace landfall
