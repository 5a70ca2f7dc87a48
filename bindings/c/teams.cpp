// The handles of teams and plans.

#include "handles.hpp"

using landfall::c::guarded;
using landfall::c::required;
using landfall::c::unwrap;
using landfall::c::value_or;

lf_team* lf_world(lf_job* job) { return job != nullptr ? &job->world : nullptr; }

lf_status lf_team_split(lf_team* team, int colour, int key, lf_team** part) {
  return guarded([&] {
    required(part, "part") = nullptr;
    if (auto joined = unwrap(team).split(colour, key)) {
      *part = team->owner->teams.add({team->owner, std::move(*joined)});
    }
  });
}

lf_status lf_team_subset(lf_team* team, const int* members, size_t count, uint64_t tag,
                         lf_team** part) {
  return guarded([&] {
    required(part, "part") = nullptr;
    if (count != 0) required(members, "members");
    landfall::Team joined = unwrap(team).subset({members, count}, tag);
    *part = team->owner->teams.add({team->owner, std::move(joined)});
  });
}

lf_status lf_team_free(lf_team* team) {
  if (team == nullptr || team->owner->teams.take(team)) return LF_OK;
  return lf_fail(LF_INVALID_ARGUMENT, "team is the world, which only lf_leave frees");
}

lf_job* lf_team_job(const lf_team* team) {
  return value_or<lf_job*>(nullptr, [&] { return required(team, "team").owner; });
}

int lf_team_rank(const lf_team* team) {
  return value_or(-1, [&] { return unwrap(team).rank(); });
}

int lf_team_size(const lf_team* team) {
  return value_or(-1, [&] { return unwrap(team).size(); });
}

int lf_team_world_rank(const lf_team* team, int member) {
  return value_or(-1, [&] { return unwrap(team).world_rank(member); });
}

lf_status lf_plan_release(lf_plan* plan) {
  return guarded([&] { unwrap(plan).release(); });
}

lf_status lf_plan_ready(lf_plan* plan, int done, int all) {
  return guarded([&] { unwrap(plan).ready(done, all); });
}

lf_status lf_plan_start(lf_plan* plan) {
  return guarded([&] { unwrap(plan).start(); });
}

lf_status lf_plan_test(lf_plan* plan, bool* done) {
  return guarded([&] {
    required(done, "done") = false;
    *done = unwrap(plan).test();
  });
}

lf_status lf_plan_wait(lf_plan* plan) {
  return guarded([&] { unwrap(plan).wait(); });
}

lf_status lf_plan_free(lf_plan* plan) {
  if (plan == nullptr) return LF_OK;
  const auto owned = plan->owner->plans.take(plan);
  return lf_plan_wait(plan);
}
