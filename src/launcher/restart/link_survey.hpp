#pragma once

#include "launcher/restart/job_pace.hpp"
#include "launcher/restart/planner.hpp"

namespace landfall {

/// Whom to probe on the data network, and what the results mean for a plan.
class LinkSurvey : AgreementPart {
 public:
  LinkSurvey(LauncherState& state, const JobPace& pace) : AgreementPart(state), pace_(pace) {}

  /// The same may be listed several times.
  std::vector<ProbeTarget> probe_targets() const;
  /// About the probe_targets() since the last status.
  /// A plan that is accepted may yet be dropped, and the next one needs the same results.
  bool needs_results() const {
    return self_.phase <= LauncherPhase::accepted || self_.phase == LauncherPhase::ending;
  }
  void note_data_network(ProbeResults results);
  bool survey(const std::optional<AttemptPlan>& plan, const Launchers& idle);
  void await_parted_members(Prospect& prospect) const;

 private:
  const JobPace& pace_;
  std::uint64_t finished_survey_ = 0;
  Incarnations answering_;  ///< As in ProbeResults.
};

}  // namespace landfall
