#include "launcher/restart/launcher_state.hpp"

#include <algorithm>
#include <utility>

namespace landfall {
namespace {

/// A longer gap between two advances is this launcher's own pause.
constexpr Duration kLongestGap = std::chrono::milliseconds(500);

}  // namespace

void LauncherState::pass_time(Time now) {
  awake += std::min(now - std::exchange(last_advance, now), kLongestGap);
}

int LauncherState::place_of(const LauncherId& id) const {
  const int place = places.empty() ? -1 : places[id.launcher];
  return place >= 0 && plan.members[place].id() == id ? place : -1;
}

void LauncherState::enter(LauncherPhase phase) {
  if (self.phase != LauncherPhase::accepted && phase != LauncherPhase::accepted)
    waiting_since = awake;
  self.phase = phase;
  self.proposal.reset();
  self.surveys.clear();
  phase_since = awake;
  clear_outlook();
  progress = RankProgress::forming;
  has_news = true;
}

void LauncherState::clear_outlook() {
  self.outlook = {};
  outage_since.reset();
  ++outlooks;
}

void LauncherState::end(LauncherPhase phase, const std::string& cause) {
  self.cause = cause;
  enter(phase);
}

void LauncherState::leave_with(const LastWords& words) {
  self.is_in_doubt = words.is_in_doubt;
  end(LauncherPhase::left, words.cause);
}

void LauncherState::abandon_plan() {
  abandoned.push_back(plan);
  enter(LauncherPhase::idle);
}

void LauncherState::note_failure(const std::string& cause) {
  if (self.phase != LauncherPhase::running) return;
  self.cause = cause;
  enter(LauncherPhase::ending);
}

void LauncherState::note_input(const InputDigest& input) {
  if (input <= self.input) return;
  // The next checkpoint may depend on these bytes, so they cannot wait for a heartbeat.
  self.input = input;
  has_news = true;
}

void LauncherState::join_run(std::uint64_t run, const std::shared_ptr<const Roll>& roll) {
  if (std::exchange(self.run, run) != run || roll->version() > self.roll->version()) {
    self.roll = roll;
    has_news = true;
  }
  vote_in(run);
  if (!self.caught_up || self.roll->electorates.size() != 1) return;
  // The operator's word was about the predecessor's vote, and must not cast a later successor's.
  const Voters& voters = self.roll->electorates.front().voters;
  if (!voters.contains(self.launcher) || voters.at(self.launcher) == self.vote.id)
    self.vouches = false;
}

void LauncherState::vote_in(std::uint64_t run) {
  if (self.vote.run != run) self.vote = {run, self.incarnation};
  self.vote.accepted = std::max(self.vote.accepted, self.ballot);
  self.vote.started = std::max(self.vote.started, self.history.ballot);
}

/// A follower may have to take the word of coordinators that are as new as itself.
bool LauncherState::knows_of_a_run() const {
  return self.heard_of_run != 0 || std::ranges::any_of(roster.present(), [](const Peer* each) {
           return each->status.heard_of_run != 0;
         });
}

std::string LauncherState::advice() const {
  return awake - advised_since >= kSettling ? self.outlook.advice : "";
}

void LauncherState::set_advice(const std::string& advice, bool is_outage) {
  if (self.outlook.advice.empty()) advised_since = awake;
  self.outlook.advice = advice;
  self.outlook.is_outage = is_outage;
  outage_since = is_outage ? std::optional(outage_since.value_or(awake)) : std::nullopt;
}

bool LauncherState::is_heard_by_others(const Member& member) const {
  return std::ranges::any_of(
      roster.present(), [&](const Peer* each) { return each->status.hears(member.incarnation); });
}

Launchers LauncherState::list_unheard_members() const {
  Launchers unheard;
  for (const Member& member : last_members) {
    const Peer& peer = roster[member.id()];
    if (roster.contains(member.id()) && !peer.is_present && !peer.has_exited())
      unheard.push_back(&peer.status);
  }
  return unheard;
}

/// Whether those behind a cut may have the votes to go on, or to replace this launcher by a twin.
bool LauncherState::may_the_unheard_go_on() const {
  CastVotes votes;
  std::set<int> located;
  for (const auto& [id, peer] : roster.all()) {
    if (peer.has_exited()) continue;
    const std::uint64_t vote = peer.status.vote_in(self.run);
    if (peer.is_silent) votes.emplace(id.launcher, vote);
    if (is_on(*self.roll, id.launcher, vote)) located.insert(id.launcher);
  }
  // Any other vote may be there too: with a successor of one that has exited, or with a twin.
  const bool is_cut = !votes.empty() || self.role == Role::stand_in;
  for (int launcher = 0; launcher < launchers(); ++launcher) {
    if (!located.contains(launcher) && (is_cut || launcher == self.launcher))
      votes.emplace(launcher, kAnyVote);
  }
  return self.run != 0 && missing_votes(*self.roll, votes).empty();
}

}  // namespace landfall
