#pragma once

#include "landfall/team.hpp"

namespace landfall {

/// A plan that has its checks and its memory, and has made no step. So far it is local.
class PlanDraft {
 public:
  PlanDraft(std::shared_ptr<Team::State> team, const Exchange& exchange);
  PlanDraft(const PlanDraft&) = delete;
  PlanDraft& operator=(const PlanDraft&) = delete;
  ~PlanDraft();

  /// Collective. Call it once.
  Plan agree();

 private:
  std::unique_ptr<Plan::State> state_;
};

}  // namespace landfall
