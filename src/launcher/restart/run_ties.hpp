#pragma once

#include "launcher/restart/restart_budget.hpp"
#include "launcher/run_id.hpp"

namespace landfall {

/// Which run a launcher belongs to, and whose endings it heeds.
class RunTies : AgreementPart {
 public:
  RunTies(LauncherState& state, const RestartBudget& budget, RunId run_id)
      : AgreementPart(state), budget_(budget), run_id_(std::move(run_id)) {}

  bool turn_away(const Status& status);
  /// A launcher with another run id has been turned away.
  void note_outsider(const Badge& outsider);
  void note_insider(int launcher) { outsiders_.erase(launcher); }
  void remember_run(const Status& peer);
  void heed_ending(const Status& peer, bool knew_it);
  void tell_who_knows();

  const RunId& run_id() const { return run_id_; }
  std::uint64_t ended_run() const { return ended_run_; }
  /// What launchers with other run ids are told of this run.
  Badge::Stage stage() const;
  /// Whether this launcher has no part in the run, and should leave its node rank to a twin.
  bool gives_way() const;
  /// Whether it has returned without the --checkpoint-dir that all launchers of its run were given.
  bool lacks_the_disk() const;
  const Badge* overtaker() const;
  bool is_left_over() const;
  bool has_awaited_other_run_within(Duration time) const {
    return other_run_at_ >= state_.awake - time;
  }
  /// The end of last words, or nothing.
  std::string tell_of_outsider() const;

 private:
  /// A launcher of another run.
  struct Outsider {
    Badge badge;
    Duration heard_at{};
  };

  const RestartBudget& budget_;
  RunId run_id_;
  std::map<int, Outsider> outsiders_;  ///< By launcher, unless one of this run has followed.
  std::uint64_t ended_run_ = 0;        ///< An earlier run, whose end this launcher has overheard.
  std::optional<Duration> other_run_at_;
};

}  // namespace landfall
