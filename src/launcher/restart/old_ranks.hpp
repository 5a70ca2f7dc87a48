#pragma once

#include "launcher/restart/restart_budget.hpp"

namespace landfall {

/// Keeps the ranks of two attempts apart when the launchers cannot tell each other of their end.
/// One that is cut off kills its ranks soon after its job has failed, and the others wait as long.
class OldRanks : AgreementPart {
 public:
  OldRanks(LauncherState& state, const RestartBudget& budget)
      : AgreementPart(state), budget_(budget) {}

  void watch_fence();

  /// Whether another attempt could begin without this launcher's knowledge, if this one failed.
  bool may_be_replaced() const;
  bool is_replaced() const { return self_.newest_ballot > plan_.ballot; }
  /// Whether the ranks of all earlier attempts are gone, or have had the time to be killed.
  bool are_old_ranks_gone() const;
  /// Whether any restart would have needed a launcher that has been heard within that time.
  bool has_heard_enough_within(Duration time) const;

 private:
  /// What this launcher has heard of an attempt.
  struct Sighting {
    Duration ran_at{};
    bool saw_silence = false;
    bool lacked_guides = false;  ///< Nobody may know which of its members are unheard.
  };

  std::uint32_t find_oldest_ranks() const;

  const RestartBudget& budget_;
  std::map<std::uint32_t, Sighting> sightings_;  ///< By ballot.
};

}  // namespace landfall
