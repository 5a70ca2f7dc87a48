#pragma once

#include "launcher/restart/leaving.hpp"
#include "launcher/restart/restart_budget.hpp"

namespace landfall {

/// Watches the members of the running attempt, and decides how it has ended.
class AttemptWatch : AgreementPart {
 public:
  AttemptWatch(LauncherState& state, const RestartBudget& budget, Leaving& leaving)
      : AgreementPart(state), budget_(budget), leaving_(leaving) {}

  void note_fate(const Status& status);
  void pardon_leavers();
  void introduce_newcomers();
  Trouble find_trouble() const;
  void watch_attempt();
  void await_outcome();

 private:
  std::string trouble_with(int place) const;
  bool has_guide_in_attempt() const;
  const Status* find_baffled_guide() const;

  const RestartBudget& budget_;
  Leaving& leaving_;
};

}  // namespace landfall
