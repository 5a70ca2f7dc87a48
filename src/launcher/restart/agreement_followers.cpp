// What coordinators do for the launchers that hear only them, and how those follow.

#include <algorithm>
#include <utility>

#include "base/hash.hpp"
#include "launcher/restart/attempt_agreement.hpp"
#include "launcher/restart/dead_links.hpp"

namespace landfall {

/// A follower plans nothing. It waits for as long as its guides would, and gives their reason.
void AttemptAgreement::wait_as_follower() {
  // It may have been a stand-in.
  plannable_since_ = lost_since_ = std::nullopt;
  const Status* senior = std::ranges::max(roster_.guides(), {},
                                          [](const Status* each) { return each->history.ballot; });
  const Outlook& outlook = senior->outlook;
  set_advice(outlook.advice, outlook.is_outage);
  bool may_plan = false;
  for (const Status* guide : roster_.guides()) {
    if (guide->outlook.is_on_hold || (guide->outlook.awaits_other_run && self_.run == 0))
      waiting_since_ = awake_;
    may_plan |= guide->outlook.last_words.cause.empty();
  }
  if (awake_ - waiting_since_ < rules_.patience) return;
  if (!may_plan) return give_up(outlook.last_words);
  give_up_if_unagreed();
}

/// Whether a follower's guide is a member of its attempt, and so will tell how that has ended.
bool AttemptAgreement::has_guide_in_attempt() const {
  return std::ranges::any_of(roster_.guides(),
                             [&](const Status* each) { return each->history.tag == plan_.tag; });
}

/// A member that has heard all others, and has left without learning how the attempt ended.
const Status* AttemptAgreement::find_baffled_guide() const {
  for (const auto& [id, peer] : roster_.all()) {
    const Status& status = peer.status;
    if (status.role == Role::coordinator && status.history.tag == plan_.tag &&
        status.has_given_up())
      return &status;
  }
  return nullptr;
}

/// A follower cannot see for itself that all members run, and node 0's news of them may be older
/// than the follower. But a member that repeats its incarnation has run since it started.
void AttemptAgreement::introduce_newcomers() {
  Incarnations newcomers = roster_[plan_.members.front().id()].status.newcomers;
  if (self_.history.place == 0) {
    newcomers.clear();
    for (const Peer* each : roster_.present()) {
      const Status& status = each->status;
      // A member's twin must not pass for a spare that the attempt has left out.
      if (!status.caught_up && status.role != Role::coordinator && places_[status.launcher] < 0)
        newcomers.push_back(status.incarnation);
    }
  }
  has_news_ |= std::exchange(self_.newcomers, newcomers) != newcomers;
  const auto has_repeated_them = [&](const Member& member) {
    const Peer& peer = roster_[member.id()];
    return peer.is_present && peer.status.tag == plan_.tag && peer.status.is_well() &&
           peer.status.newcomers == newcomers;
  };
  const bool is_whole =
      self_.history.place == 0 && std::ranges::all_of(plan_.members, has_repeated_them);
  has_news_ |= std::exchange(self_.outlook.is_whole, is_whole) != is_whole && !newcomers.empty();
}

bool AttemptAgreement::is_introduced_by(const Status& node_0) const {
  return self_.role != Role::coordinator && node_0.outlook.is_whole &&
         (self_.caught_up || std::ranges::count(node_0.newcomers, self_.incarnation) > 0);
}

/// Has the followers probe the plan's unproven members, and those that one has failed to reach.
/// Returns whether all of the plan's have told their results.
bool AttemptAgreement::survey(const std::optional<AttemptPlan>& plan, const Launchers& idle) {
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
  has_news_ |= std::exchange(self_.outlook.survey, name) != name && name != 0;
  return name == 0;
}

std::vector<ProbeTarget> AttemptAgreement::probe_targets() const {
  std::vector<ProbeTarget> targets;
  bool is_filtered = false;
  for (const auto& [id, peer] : roster_.all()) {
    if (!peer.is_present || id == self_.id()) continue;
    targets.push_back({id, peer.status.data_addresses, peer.status.data_port});
    targets.back().is_watched =
        self_.phase == LauncherPhase::running && self_.history.place == 0 && place_of(id) < 0;
  }
  if (self_.phase != LauncherPhase::idle) return targets;
  for (const Status* each : is_moving() ? list_unheard_members() : Launchers())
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

void AttemptAgreement::note_data_network(ProbeResults results) {
  self_.data_addresses = results.own_addresses;
  self_.data_port = results.own_port;
  self_.unreachable = std::move(results.unreachable);
  self_.doubtful = std::move(results.doubtful);
  answering_ = std::move(results.answering);
  if (!results.is_conclusive || self_.phase != LauncherPhase::idle) return;
  for (const Status* guide : roster_.guides()) {
    if (guide->outlook.survey != 0) has_news_ |= self_.surveys.insert(guide->outlook.survey).second;
  }
}

}  // namespace landfall
