#include "launcher/restart/attempt_agreement.hpp"

#include <algorithm>
#include <utility>

namespace landfall {
namespace {

using namespace std::chrono_literals;

/// A longer gap between two advances is this launcher's own pause.
constexpr Duration kLongestGap = 500ms;
constexpr Duration kBusyTick = 250ms;
constexpr Duration kIdleTick = 20ms;
constexpr Duration kLongestHeartbeat = 1s;

}  // namespace

AttemptAgreement::AttemptAgreement(const AttemptRules& rules, const Credentials& credentials,
                                   RunId run_id, Time now)
    : rules_(rules),
      run_id_(std::move(run_id)),
      roster_({credentials.launcher, credentials.incarnation}, rules.succession(), rules.silence),
      self_(roster_.own()),
      last_advance_(now) {
  self_.vote = credentials.inherited;
  self_.vouches = credentials.vouches;
  self_.trace = credentials.trace;
  self_.all_have_disk = rules.has_disk;
}

int AttemptAgreement::place_of(const LauncherId& id) const {
  const int place = places_.empty() ? -1 : places_[id.launcher];
  return place >= 0 && plan_.members[place].id() == id ? place : -1;
}

bool AttemptAgreement::is_follower(const LauncherId& id) const {
  return !roster_.succession().is_standing(id.launcher) &&
         roster_[id].status.role == Role::follower;
}

bool AttemptAgreement::may_restart() const {
  return self_.history.restarts < rules_.max_restarts && !self_.interrupted && !job_has_failed_;
}

bool AttemptAgreement::may_run_again() const {
  if (self_.interrupted || job_has_failed_) return false;
  const bool has_formed = self_.phase != LauncherPhase::idle && progress_ != RankProgress::forming;
  return may_restart() || self_.history.is_excused || (!has_formed && may_have_an_excuse());
}

bool AttemptAgreement::is_over() const {
  // Otherwise this machine's next launcher would meet one that is still leaving, and join its run.
  if (leaves_with_all_ && awake_ - phase_since_ < rules_.patience) {
    return std::ranges::none_of(roster_.present(), [&](const Peer* each) {
      return each->status.is_leaving && !each->has_exited() && roster_.expects(each->status.id());
    });
  }
  const bool has_failed = self_.phase == LauncherPhase::failed && self_.run != 0;
  if (self_.phase != LauncherPhase::succeeded && !has_failed) return is_final(self_.phase);
  if (self_.is_leaving || self_.history.ballot < self_.newest_ballot ||
      awake_ - phase_since_ >= rules_.patience) {
    return true;
  }
  return std::ranges::none_of(roster_.all(), [&](const auto& entry) {
    const auto& [id, peer] = entry;
    if (peer.has_exited()) return false;
    // A spare that misses the end would hold up the next run. One that is long silent may be dead.
    const bool may_be_told = peer.status.run == self_.run && !peer.is_silent;
    // Members learn of a failure by themselves, and may take their whole grace.
    if (has_failed) return may_be_told && peer.status.phase == LauncherPhase::idle;
    return may_be_told ||
           (!self_.outlook.members_know && std::ranges::count(last_members_, id, &Member::id) > 0);
  });
}

void AttemptAgreement::receive(Status status) {
  if (status.id() == self_.id() || turn_away(status)) return;
  const Status& last = roster_[status.id()].status;
  const bool knew_it = last.incarnation != 0 && !is_final(last.phase);
  // It has run its first attempt since the two met, so it is not left over from an earlier run.
  if (self_.run == 0 && knew_it && last.run == 0 && status.history.ballot != 0) {
    join_run(status.run, status.roll);
  }
  if (last.incarnation == 0) forget_predecessors(status);
  if (is_final(status.phase)) holders_.erase(status.incarnation);
  outsiders_.erase(status.launcher);
  const Status& news = roster_.hear(std::move(status), awake_);
  hear_trace(news.trace);
  if (is_final(self_.phase)) return;
  remember_run(news);
  note_fate(news);
  self_.proxies.merge(list_proxies());
  pardon_leavers();
  // Missing pieces may be on their way to an heir, whose news may follow the leaver's last word.
  if (news.is_leaving) lost_since_.reset();
  if (news.run == self_.run) {
    if (news.run != 0) join_run(news.run, news.roll);
    self_.input = std::max(self_.input, news.input);
    self_.all_have_disk &= news.all_have_disk;
    if (const LauncherId& heir = news.will.heir;
        heir.incarnation != 0 && !roster_[heir].has_exited())
      holders_[heir.incarnation] = self_.newest_ballot;
    self_.newest_ballot = std::max(self_.newest_ballot, news.history.ballot);
    if (self_.role != Role::coordinator)
      self_.newest_ballot = std::max(self_.newest_ballot, news.newest_ballot);
  }
  if (knew_it) note_quitter(news);
  heed_ending(news, knew_it);
  follow_refusal(news);
}

/// Those that a newcomer proves dead, or vouches for, hold no checkpoint.
void AttemptAgreement::forget_predecessors(const Status& newcomer) {
  for (const auto& [id, peer] : entries_of(roster_.all(), newcomer.launcher)) {
    if (newcomer.vouches || newcomer.vote_in(self_.run) == peer.status.vote_in(self_.run))
      holders_.erase(id.incarnation);
  }
}

void AttemptAgreement::note_dead(const LauncherId& id) {
  roster_.note_gone(id);
  holders_.erase(id.incarnation);
}

void AttemptAgreement::note_interrupt(const std::string& cause) {
  if (is_final(self_.phase)) return note_shutdown();
  const bool has_returned = knows_of_a_run() && self_.phase == LauncherPhase::idle;
  const bool is_spare = self_.history.ballot != 0 ? self_.history.ballot < self_.newest_ballot
                                                  : self_.launcher >= rules_.places || has_returned;
  if (is_spare && !self_.has_ranks()) {
    // An heir may have the only copy of a piece.
    const bool hands_on = !self_.inherited_histories.empty() && !self_.is_leaving;
    return hands_on ? note_shutdown() : end(LauncherPhase::left, "");
  }
  self_.interrupted = has_news_ = true;
  if (!self_.has_ranks()) end(LauncherPhase::failed, cause);
}

void AttemptAgreement::note_input(const InputDigest& input) {
  if (input <= self_.input) return;
  // The next checkpoint may depend on these bytes, so they cannot wait for a heartbeat.
  self_.input = input;
  has_news_ = true;
}

void AttemptAgreement::enter(LauncherPhase phase) {
  if (self_.phase != LauncherPhase::accepted && phase != LauncherPhase::accepted)
    waiting_since_ = awake_;
  self_.phase = phase;
  self_.proposal.reset();
  self_.surveys.clear();
  phase_since_ = awake_;
  forget_prospects();
  progress_ = RankProgress::forming;
  has_news_ = true;
}

void AttemptAgreement::forget_prospects() {
  plannable_since_.reset();
  lost_since_.reset();
  self_.outlook = {};
  outage_since_.reset();
  last_prospect_ = {};
  was_cut_ = false;
}

void AttemptAgreement::end(LauncherPhase phase, const std::string& cause) {
  self_.cause = cause;
  enter(phase);
}

void AttemptAgreement::leave_with(const LastWords& words) {
  self_.is_in_doubt = words.is_in_doubt;
  end(LauncherPhase::left, words.cause);
}

void AttemptAgreement::advance(Time now) {
  awake_ += std::min(now - std::exchange(last_advance_, now), kLongestGap);
  LauncherPhase before{};
  do {
    before = self_.phase;
    step();
  } while (self_.phase != before && self_.phase != LauncherPhase::idle);
  inform_successor();
  keep_trace();
  spare_followers();
  if (quitter_ && !may_yet_follow_quitter()) quitter_.reset();
  watch_fence();
  self_.outlook.is_on_hold = held_at_ >= awake_ - kLongestHeartbeat;
  self_.outlook.awaits_other_run = other_run_at_ >= awake_ - kLongestHeartbeat;
}

void AttemptAgreement::step() {
  std::vector<LauncherId> first_nodes;
  if (!plan_.members.empty() && plan_.ballot >= self_.newest_ballot)
    first_nodes.push_back(plan_.members.front().id());
  if (!last_members_.empty() && self_.history.ballot >= self_.newest_ballot)
    first_nodes.push_back(last_members_.front().id());
  roster_.advance(awake_, std::move(first_nodes));
  if (awaits_silence_limit()) hold_wait();
  if (is_final(self_.phase)) return tell_who_knows();
  judge_whether_all_leave();
  offer_heirs();
  if (self_.is_leaving && !self_.will.is_settled) choose_heir();

  if (self_.phase == LauncherPhase::idle) return wait_as_idle();
  if (self_.phase == LauncherPhase::accepted) return await_members();
  if (self_.phase != LauncherPhase::running && self_.phase != LauncherPhase::done) return;
  introduce_newcomers();
  list_spares();
  judge_moves();
  const Trouble trouble = find_trouble();
  has_news_ |= std::exchange(self_.outlook.trouble, trouble).cause != trouble.cause;
  if (self_.phase == LauncherPhase::done) return await_outcome();
  watch_steps();
  watch_attempt();
  if (self_.phase == LauncherPhase::running && self_.history.place == 0) keep_roll();
}

/// A coordinator hears every launcher, so a large job beats more slowly.
Duration AttemptAgreement::heartbeat_period() const {
  const Duration steady = std::clamp<Duration>(launchers() * 16ms, 250ms, kLongestHeartbeat);
  // A plan may be waiting for the news that two launchers now hear each other.
  const bool is_awaited = self_.phase == LauncherPhase::idle && self_.heard != announced_heard_;
  const auto missing = self_.role == Role::coordinator ? launchers() - std::ssize(self_.heard) : 0;
  return is_awaited ? std::clamp<Duration>(missing * 16ms, 16ms, steady) : steady;
}

Time AttemptAgreement::deadline() const {
  const bool is_planning = self_.phase == LauncherPhase::idle && plannable_since_;
  const Duration to_heartbeat = announced_at_ + heartbeat_period() - awake_;
  if (self_.phase == LauncherPhase::idle && awake_ == phase_since_) return last_advance_ + 1ms;
  return last_advance_ +
         std::min(to_heartbeat, is_planning || !self_.is_recorded() ? kIdleTick : kBusyTick);
}

const Status* AttemptAgreement::take_announcement() {
  if (!std::exchange(has_news_, false) && awake_ < announced_at_ + heartbeat_period())
    return nullptr;
  announced_at_ = awake_;
  announced_heard_ = self_.heard;
  return &self_;
}

}  // namespace landfall
