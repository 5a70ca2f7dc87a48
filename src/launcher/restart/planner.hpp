#pragma once

#include <string>
#include <vector>

#include "launcher/restart/status.hpp"

namespace landfall {

struct JobSize {
  int places = 1;
  int spares = 0;
  int slack = 0;         ///< How many of the places any plan but the first may do without.
  bool resumes = false;  ///< The first may too, since it goes on from a lost run's folder.
};

/// What a set of idle launchers can do.
struct Prospect {
  /// Without its tag or cause, and a first plan without its run. Its news say only who replaces
  /// whom.
  std::optional<AttemptPlan> plan;
  std::string obstacle;                ///< Why there is no plan.
  std::optional<CheckpointId> lost{};  ///< The origin whose pieces are missing, if any are.
  /// What the operator can do about the obstacle while the launchers wait, if they may not know.
  std::string advice{};
  /// They hold a checkpoint, and only the data network keeps them from running.
  bool is_outage = false;
  std::optional<AttemptPlan> trial{};  ///< A plan that ignores the outage.
  bool is_final = false;               ///< No wait can remove the obstacle.

  bool is_loss() const { return lost.has_value(); }
};

/// The checkpoint that these launchers would restore. They must have reaped their ranks.
Checkpoint choose_base(const std::vector<const Status*>& idle);

/// Chooses the checkpoint to restore, and a launcher for as many places as it can. `idle` is sorted
/// by launcher, and may have twins, of which a plan takes one. `previous` is the members of the
/// last attempt, if the caller knows them.
Prospect plan_attempt(const std::vector<const Status*>& idle, JobSize size,
                      const std::vector<Member>& previous);

/// Those with the votes of the last attempt's members, if no member or heir is
/// here, and their roll is known. Otherwise none.
std::vector<const Status*> list_successors(const std::vector<const Status*>& idle);

/// Once `loss` has stood for long enough. The plan has no base, so a Job that has had a checkpoint
/// gets what is on disk, or an error.
Prospect plan_without_memory(const Prospect& loss, const std::vector<const Status*>& idle,
                             JobSize size, const std::vector<Member>& previous);

}  // namespace landfall
