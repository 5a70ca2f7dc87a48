#include "launcher/restart/vote_keeper.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/hash.hpp"

namespace landfall {
namespace {

/// Well within the usual --startup-timeout, so that a spare can still step in.
constexpr Duration kLongestRecording = std::chrono::seconds(30);

}  // namespace

void VoteKeeper::note_plan(const AttemptPlan& plan) {
  const auto has_only_run_the_last = [&](const Member& each) {
    return state_.place_of(each.id()) >= 0 && each.ballot == plan_.ballot;
  };
  if (plan_.tag != self_.history.tag || !std::ranges::all_of(plan.members, has_only_run_the_last))
    same_members_since_ = plan.ballot;
}

/// The launcher stays idle. Like an heir's, its vote counts again only beside a launcher that has
/// ended that attempt.
void VoteKeeper::lend_vote(const AttemptPlan& plan) {
  self_.ballot = plan.ballot;
  self_.tag = plan.tag;
  state_.vote_in(plan.run);
  loan_ = Loan{plan, std::exchange(self_.vote.started, plan.ballot)};
  state_.clear_outlook();
  state_.has_news = true;
}

/// A plan starts no rank once a member has given up on it.
void VoteKeeper::recall_vote() {
  const auto has_given_up_on_it = [&](const Member& member) {
    const Status& status = roster_[member.id()].status;
    return status.phase == LauncherPhase::idle && status.ballot > member.ballot &&
           status.history.ballot < loan_->plan.ballot;
  };
  if (!loan_ || std::ranges::none_of(loan_->plan.members, has_given_up_on_it)) return;
  self_.vote.started = std::max(loan_->started_before, self_.history.ballot);
  loan_.reset();
  state_.has_news = true;
}

/// Of two nodes, the reboot of one may take a vote that the other needs. If nobody else knows of
/// their attempt, the leaver's successor cannot use the vote without this launcher.
Voters VoteKeeper::list_proxies() const {
  if (state_.last_members.size() != 2 || self_.history.ballot <= renounced_at_) return {};
  const Status& other = roster_[state_.last_members[1 - self_.history.place].id()].status;
  const Vote& lasting = other.is_recorded() ? other.vote : other.recorded;
  if (other.phase != LauncherPhase::left || lasting.proxy != self_.incarnation ||
      other.tag != self_.history.tag || other.will.has_asked_other_than(self_.incarnation))
    return {};
  return {{other.launcher, other.vote.id}};
}

void VoteKeeper::inform_successor() {
  Vote& vote = self_.vote;
  const History& history = self_.history;
  if (history.ballot == 0) return;
  const bool may_be_finished =
      state_.progress == RankProgress::left || history.has_succeeded || history.ranks_have_left;
  vote.ran = budget_.may_restart() && !may_be_finished ? history.ballot : 0;
  vote.restarts = history.restarts;
  vote.forgiven = self_.headway.forgiven;
  vote.places = static_cast<int>(state_.last_members.size());
  vote.roll = self_.roll->version();
  const bool leaves_pair = self_.is_leaving && state_.last_members.size() == 2;
  vote.proxy = leaves_pair ? state_.last_members[1 - history.place].incarnation : 0;
}

bool VoteKeeper::have_all_members_the_roll() const {
  return std::ranges::all_of(plan_.members, [&](const Member& member) {
    const Status& status = roster_[member.id()].status;
    return status.phase == LauncherPhase::running && status.tag == plan_.tag &&
           status.is_recorded() && status.roll->version() == self_.roll->version();
  });
}

bool VoteKeeper::has_settled_votes() const {
  return self_.roll->electorates.size() == 1 && have_all_members_the_roll();
}

/// Gives the votes to the launchers that are there now.
void VoteKeeper::keep_roll() {
  using enum Candidacy::Standing;
  std::vector<Candidacy> candidates;
  candidates.reserve(state_.launchers());
  for (int launcher = 0; launcher < state_.launchers(); ++launcher) {
    const Peer& peer = roster_.best(launcher);
    const std::uint64_t vote = peer.status.incarnation == 0 ? 0 : peer.status.vote_in(self_.run);
    candidates.push_back({launcher, vote, peer.is_present ? spare : absent});
  }
  for (const Member& each : plan_.members) {
    const Status& status = roster_[each.id()].status;
    if (status.incarnation != each.incarnation) return;
    candidates[each.launcher] = {each.launcher, status.vote_in(self_.run), member};
  }
  const Electorate aim = elect(*self_.roll, std::move(candidates));
  if (const auto next = amend(*self_.roll, aim, plan_.ballot, have_all_members_the_roll()))
    state_.join_run(self_.run, std::make_shared<Roll>(*next));
}

void VoteKeeper::note_recorded(const Vote& vote) {
  if (std::exchange(on_disk_, vote) != vote) has_lost_disk_ = false;
  const Vote& recorded = has_lost_disk_ && is_old_record_enough() ? self_.vote : vote;
  if (std::exchange(self_.recorded, recorded) == recorded) return;
  state_.has_news = true;
  recorded_at_ = state_.awake;
}

/// A successor joins the run only once its first plan has started.
const Roll& VoteKeeper::roll_in_use() const {
  if (self_.run != 0) return *self_.roll;
  return loan_ && loan_->plan.tag == self_.tag ? loan_->plan.roll : plan_.roll;
}

/// Attempts of the same members under the same roll are as good as one: a successor's vote counts
/// only beside one of them, and each knows of all those attempts.
bool VoteKeeper::is_old_record_enough() const {
  const Vote& vote = self_.vote;
  const Roll& roll = roll_in_use();
  const bool grants_proxy =
      vote.proxy != 0 && (self_.is_leaving || self_.phase != LauncherPhase::accepted);
  return on_disk_.run == vote.run && on_disk_.started >= same_members_since_ &&
         plan_.ballot == vote.accepted && vote.accepted < on_disk_.accepted + kUnrecordedBallots &&
         roll.electorates.size() == 1 && on_disk_.roll == roll.version() &&
         (!grants_proxy || on_disk_.proxy == vote.proxy);
}

/// A member that has yet to accept the plan has not tried its disk.
bool VoteKeeper::are_recorded_votes_enough() const {
  CastVotes votes;
  for (const auto& [id, peer] : roster_.all()) {
    const Status& status = peer.status;
    const bool is_untried = self_.phase == LauncherPhase::accepted && state_.place_of(id) >= 0 &&
                            status.tag != plan_.tag;
    if (peer.is_present && !status.is_leaving && status.is_recorded() && !is_untried)
      votes.emplace(id.launcher, status.vote_in(self_.vote.run));
  }
  return !roll_in_use().electorates.empty() && missing_votes(roll_in_use(), votes).empty();
}

/// A follower hears too few launchers to count their votes.
void VoteKeeper::spare_followers() {
  Incarnations& spared = self_.outlook.spared;
  spared.clear();
  for (const auto& [id, peer] : roster_.all()) {
    if (peer.is_present && peer.status.role == Role::follower && !peer.status.is_recorded())
      spared.push_back(id.incarnation);
  }
  if (!spared.empty() && !are_recorded_votes_enough()) spared.clear();
}

bool VoteKeeper::do_without_disk() {
  has_lost_disk_ = true;
  note_recorded(Vote(on_disk_));
  if (self_.is_recorded()) return true;
  const bool is_spared = std::ranges::any_of(roster_.guides(), [&](const Status* guide) {
    return std::ranges::count(guide->outlook.spared, self_.incarnation) > 0;
  });
  if (self_.is_leaving || (!is_spared && !are_recorded_votes_enough())) return false;
  renounce_vote();
  return true;
}

/// The old vote stays as the disk has it, and is a successor's. So no plan may start that counted
/// it. The new one is never written there, and gets on the roll as a newcomer's does.
void VoteKeeper::renounce_vote() {
  self_.vote.id = hash_of(self_.incarnation, self_.vote.id);
  self_.proxies.clear();
  renounced_at_ = self_.ballot;
  note_recorded({});
  state_.note_failure(fmt::format("launcher {} cannot write its vote", self_.launcher));
  if (self_.phase == LauncherPhase::accepted) {
    state_.abandon_plan();
  } else if (self_.phase == LauncherPhase::idle) {
    self_.tag = 0;
  }
}

/// The plan gets that time too, since the next would only have to be recorded again.
void VoteKeeper::await_records() {
  bool awaits = false;
  for (const Peer* each : roster_.present()) {
    const Status& status = each->status;
    if (status.tag != plan_.tag) continue;
    awaits |= !status.is_recorded();
    if (status.outlook.awaits_record) record_awaited_at_ = state_.awake;
  }
  self_.outlook.awaits_record = awaits;
}

bool VoteKeeper::is_record_awaited() const {
  const bool lends = self_.phase == LauncherPhase::idle && loan_ && loan_->plan.tag == self_.tag;
  return !self_.is_recorded() &&
         (lends || self_.phase == LauncherPhase::accepted || self_.phase == LauncherPhase::running);
}

void VoteKeeper::watch_disk() {
  // Ranks that are running need no disk.
  if (self_.is_recorded() || state_.progress != RankProgress::forming ||
      self_.phase > LauncherPhase::running)
    recorded_at_ = state_.awake;
}

bool VoteKeeper::has_hung_disk() const { return state_.awake - recorded_at_ > kLongestRecording; }

}  // namespace landfall
