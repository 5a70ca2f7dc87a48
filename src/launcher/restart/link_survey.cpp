#include "launcher/restart/link_survey.hpp"

#include <algorithm>
#include <utility>

#include "base/hash.hpp"

namespace landfall {

/// Has the followers probe the plan's unproven members, and those that one has failed to reach.
/// Returns whether all of the plan's have told their results.
bool LinkSurvey::survey(const std::optional<AttemptPlan>& plan, const Launchers& idle) {
  std::set<std::uint64_t> asked;
  std::uint64_t name = 0;
  for (const Status* each : plan ? list_unproven(*plan, idle) : Launchers()) {
    // Behind a firewall every probe would take its second, and tell nothing.
    if (std::ranges::count(self_.doubtful, each->incarnation) > 0) continue;
    asked.insert(each->incarnation);
    name = hash_of(name, each->incarnation, plan->ballot);
  }
  const auto is_awaited = [&](const Status* each) {
    return each->role == Role::follower && !each->surveys.contains(name) &&
           plan->has_member(each->incarnation);
  };
  if (name != 0 && std::ranges::none_of(idle, is_awaited)) finished_survey_ = name;
  if (name == finished_survey_) asked.clear(), name = 0;

  bool has_checkpoint = false;
  for (const Status* each : idle) {
    has_checkpoint |= each->history.stored.exists();
    if (each->role != Role::follower) continue;
    asked.insert(each->unreachable.begin(), each->unreachable.end());
    asked.insert(each->doubtful.begin(), each->doubtful.end());
  }
  // Without a checkpoint, nothing shows that the links have ever worked.
  const auto kind = has_checkpoint ? ProbeTarget::Kind::proven : ProbeTarget::Kind::surveyed;
  self_.outlook.targets.clear();
  for (const Status* each : idle) {
    if (each->role != Role::coordinator && asked.contains(each->incarnation))
      self_.outlook.targets.push_back({each->id(), each->data_addresses, each->data_port, kind});
  }
  state_.has_news |= std::exchange(self_.outlook.survey, name) != name && name != 0;
  return name == 0;
}

std::vector<ProbeTarget> LinkSurvey::probe_targets() const {
  std::vector<ProbeTarget> targets;
  bool is_filtered = false;
  for (const auto& [id, peer] : roster_.all()) {
    if (!peer.is_present || id == self_.id()) continue;
    targets.push_back({id, peer.status.data_addresses, peer.status.data_port});
    targets.back().is_watched = self_.phase == LauncherPhase::running && self_.history.place == 0 &&
                                state_.place_of(id) < 0;
  }
  if (self_.phase != LauncherPhase::idle) return targets;
  for (const Status* each : pace_.is_moving() ? state_.list_unheard_members() : Launchers())
    targets.push_back({each->id(), each->data_addresses, each->data_port});
  for (const Status* guide : roster_.guides())
    is_filtered |= std::ranges::count(self_.doubtful, guide->incarnation) > 0;
  for (const Status* guide : roster_.guides()) {
    for (ProbeTarget target : guide->outlook.targets) {
      if (is_filtered) target.kind = ProbeTarget::Kind::surveyed;
      if (!roster_[target.id].is_present) targets.push_back(target);
    }
  }
  return targets;
}

void LinkSurvey::note_data_network(ProbeResults results) {
  self_.data_addresses = results.own_addresses;
  self_.data_port = results.own_port;
  self_.unreachable = std::move(results.unreachable);
  self_.doubtful = std::move(results.doubtful);
  answering_ = std::move(results.answering);
  if (!results.is_conclusive || self_.phase != LauncherPhase::idle) return;
  for (const Status* guide : roster_.guides()) {
    if (guide->outlook.survey != 0)
      state_.has_news |= self_.surveys.insert(guide->outlook.survey).second;
  }
}

/// Without the move, the ranks would have run on across a cut of the launchers' own network.
void LinkSurvey::await_parted_members(Prospect& prospect) const {
  if (prospect.plan || prospect.is_outage) return;
  const auto wait_for = [&](const std::string& trouble) {
    prospect = {.plan = {}, .obstacle = trouble, .advice = trouble, .is_outage = true};
  };
  // Spares wait for as long as members do.
  for (const Peer* each : roster_.present()) {
    const Status& status = each->status;
    if (status.outlook.is_outage && status.history.ballot > self_.history.ballot)
      return wait_for(status.outlook.advice);
  }
  const Launchers unheard = state_.list_unheard_members();
  const auto answers = [&](const Status* each) {
    return std::ranges::count(answering_, each->incarnation) > 0;
  };
  if (pace_.is_moving() && !unheard.empty() && std::ranges::all_of(unheard, answers))
    wait_for("only the data network reaches " + name_launchers(unheard));
}

}  // namespace landfall
