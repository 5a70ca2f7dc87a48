#include "launcher/restart/attempt_agreement.hpp"

#include <algorithm>
#include <utility>

namespace landfall {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBusyTick = 250ms;
constexpr Duration kIdleTick = 20ms;
constexpr Duration kLongestHeartbeat = 1s;

}  // namespace

AttemptAgreement::AttemptAgreement(const AttemptRules& rules, const Credentials& credentials,
                                   RunId run_id, Time now)
    : state_{rules,
             {{credentials.launcher, credentials.incarnation}, rules.succession(), rules.silence},
             now},
      runs_(state_, budget_, std::move(run_id)) {
  self_.vote = credentials.inherited;
  self_.vouches = credentials.vouches;
  self_.trace = credentials.trace;
  self_.all_have_disk = rules.has_disk;
}

bool AttemptAgreement::is_follower(const LauncherId& id) const {
  return !roster_.succession().is_standing(id.launcher) &&
         roster_[id].status.role == Role::follower;
}

bool AttemptAgreement::is_over() const {
  // Otherwise this machine's next launcher would meet one that is still leaving, and join its run.
  if (leaving_.leaves_with_all() && state_.awake - state_.phase_since < rules_.patience) {
    return std::ranges::none_of(roster_.present(), [&](const Peer* each) {
      return each->status.is_leaving && !each->has_exited() && roster_.expects(each->status.id());
    });
  }
  const bool has_failed = self_.phase == LauncherPhase::failed && self_.run != 0;
  if (self_.phase != LauncherPhase::succeeded && !has_failed) return is_final(self_.phase);
  if (self_.is_leaving || self_.history.ballot < self_.newest_ballot ||
      state_.awake - state_.phase_since >= rules_.patience) {
    return true;
  }
  return std::ranges::none_of(roster_.all(), [&](const auto& entry) {
    const auto& [id, peer] = entry;
    if (peer.has_exited()) return false;
    // A spare that misses the end would hold up the next run. One that is long silent may be dead.
    const bool may_be_told = peer.status.run == self_.run && !peer.is_silent;
    // Members learn of a failure by themselves, and may take their whole grace.
    if (has_failed) return may_be_told && peer.status.phase == LauncherPhase::idle;
    return may_be_told || (!self_.outlook.members_know &&
                           std::ranges::count(state_.last_members, id, &Member::id) > 0);
  });
}

void AttemptAgreement::receive(Status status) {
  if (status.id() == self_.id() || runs_.turn_away(status)) return;
  const Status& last = roster_[status.id()].status;
  const bool knew_it = last.incarnation != 0 && !is_final(last.phase);
  // It has run its first attempt since the two met, so it is not left over from an earlier run.
  if (self_.run == 0 && knew_it && last.run == 0 && status.history.ballot != 0) {
    state_.join_run(status.run, status.roll);
  }
  if (last.incarnation == 0) forget_predecessors(status);
  if (is_final(status.phase)) state_.holders.erase(status.incarnation);
  runs_.note_insider(status.launcher);
  const Status& news = roster_.hear(std::move(status), state_.awake);
  traces_.hear_trace(news.trace);
  if (is_final(self_.phase)) return;
  runs_.remember_run(news);
  watch_.note_fate(news);
  self_.proxies.merge(votes_.list_proxies());
  watch_.pardon_leavers();
  // Missing pieces may be on their way to an heir, whose news may follow the leaver's last word.
  if (news.is_leaving) planning_.doubt_loss();
  if (news.run == self_.run) {
    if (news.run != 0) state_.join_run(news.run, news.roll);
    self_.input = std::max(self_.input, news.input);
    budget_.hear_headway(news.headway);
    if (news.is_asked_to_stop) note_stop_request();
    self_.all_have_disk &= news.all_have_disk;
    // Any launcher may become an heir behind a cut.
    if (news.run != 0 && !is_final(news.phase)) state_.holders.try_emplace(news.incarnation, 0);
    if (const LauncherId& heir = news.will.heir;
        heir.incarnation != 0 && !roster_[heir].has_exited())
      state_.holders[heir.incarnation] = self_.newest_ballot;
    self_.newest_ballot = std::max(self_.newest_ballot, news.history.ballot);
    if (self_.role != Role::coordinator)
      self_.newest_ballot = std::max(self_.newest_ballot, news.newest_ballot);
  }
  if (knew_it) planning_.note_quitter(news);
  runs_.heed_ending(news, knew_it);
  traces_.follow_refusal(news);
}

/// Those that a newcomer proves dead, or vouches for, hold no checkpoint.
void AttemptAgreement::forget_predecessors(const Status& newcomer) {
  for (const auto& [id, peer] : entries_of(roster_.all(), newcomer.launcher)) {
    if (newcomer.vouches || newcomer.vote_in(self_.run) == peer.status.vote_in(self_.run))
      state_.holders.erase(id.incarnation);
  }
}

void AttemptAgreement::note_dead(const LauncherId& id) {
  roster_.note_gone(id);
  state_.holders.erase(id.incarnation);
}

void AttemptAgreement::note_interrupt(const std::string& cause) {
  if (is_final(self_.phase)) return leaving_.note_shutdown();
  const bool has_returned = state_.knows_of_a_run() && self_.phase == LauncherPhase::idle;
  const bool is_spare = self_.history.ballot != 0 ? self_.history.ballot < self_.newest_ballot
                                                  : self_.launcher >= rules_.places || has_returned;
  if (is_spare && !self_.has_ranks()) {
    // An heir may have the only copy of a piece.
    const bool hands_on = !self_.inherited_histories.empty() && !self_.is_leaving;
    return hands_on ? leaving_.note_shutdown() : state_.end(LauncherPhase::left, "");
  }
  self_.interrupted = state_.has_news = true;
  if (!self_.has_ranks()) state_.end(LauncherPhase::failed, cause);
}

void AttemptAgreement::note_reaped(Reaping reaping) {
  if (is_final(self_.phase)) return;
  if (!reaping.cause.empty()) self_.cause = reaping.cause;
  History& history = self_.history;
  if (reaping.stored.exists()) history.stored = reaping.stored;
  history.ranks_have_left = reaping.ranks_have_left;
  history.has_stopped = reaping.has_stopped;
  history.has_succeeded = self_.phase == LauncherPhase::running;
  if (reaping.blamed_place >= 0 && !reaping.have_stopped_to_move && !self_.is_stalled) {
    history.blamed_launcher = plan_.members.at(reaping.blamed_place).launcher;
  }
  watch_.pardon_leavers();
  if (reaping.short_place >= 0)
    history.short_launcher = plan_.members.at(reaping.short_place).launcher;
  history.saw_silence = reaping.saw_silence;
  budget_.judge_excuse(reaping);
  pace_.note_end(reaping);
  self_.holdings = std::move(reaping.holdings);
  std::erase_if(self_.inherited_histories,
                [&](const History& each) { return each.ballot < history.stored.origin().ballot; });
  state_.enter(history.has_succeeded || history.ranks_have_left ? LauncherPhase::done
                                                                : LauncherPhase::idle);
  watch_.note_fate(self_);
}

void AttemptAgreement::advance(Time now) {
  state_.pass_time(now);
  LauncherPhase before{};
  do {
    before = self_.phase;
    step();
  } while (self_.phase != before && self_.phase != LauncherPhase::idle);
  votes_.inform_successor();
  votes_.watch_disk();
  traces_.keep_trace();
  votes_.spare_followers();
  planning_.review_quitter();
  old_ranks_.watch_fence();
  self_.outlook.is_on_hold = state_.held_at >= state_.awake - kLongestHeartbeat;
  self_.outlook.awaits_other_run = runs_.has_awaited_other_run_within(kLongestHeartbeat);
}

void AttemptAgreement::step() {
  std::vector<LauncherId> first_nodes;
  if (!plan_.members.empty() && plan_.ballot >= self_.newest_ballot)
    first_nodes.push_back(plan_.members.front().id());
  if (!state_.last_members.empty() && self_.history.ballot >= self_.newest_ballot)
    first_nodes.push_back(state_.last_members.front().id());
  roster_.advance(state_.awake, std::move(first_nodes));
  if (awaits_silence_limit()) state_.hold_wait();
  if (is_final(self_.phase)) return runs_.tell_who_knows();
  leaving_.judge_whether_all_leave();
  leaving_.offer_heirs();
  if (self_.is_leaving && !self_.will.is_settled) leaving_.choose_heir();

  if (self_.phase == LauncherPhase::idle) return wait_as_idle();
  if (self_.phase == LauncherPhase::accepted) return await_members();
  if (self_.phase != LauncherPhase::running && self_.phase != LauncherPhase::done) return;
  watch_.introduce_newcomers();
  pace_.list_spares();
  pace_.judge_moves();
  pace_.judge_growth();
  const Trouble trouble = watch_.find_trouble();
  state_.has_news |= std::exchange(self_.outlook.trouble, trouble).cause != trouble.cause;
  if (self_.phase == LauncherPhase::done) return watch_.await_outcome();
  pace_.watch_steps();
  watch_.watch_attempt();
  if (self_.phase == LauncherPhase::running && self_.history.place == 0) votes_.keep_roll();
}

/// A launcher that has stopped cannot be replaced before then, so that time is not for giving up.
bool AttemptAgreement::awaits_silence_limit() const {
  if (self_.run == 0 || self_.phase > LauncherPhase::accepted) return false;
  return std::ranges::any_of(roster_.present(), [&](const Peer* each) {
    return state_.awake - each->heard_at >= kSettling;
  });
}

void AttemptAgreement::wait_as_idle() {
  if (self_.is_leaving) {
    votes_.recall_vote();  // Its successor inherits the vote, but could not recall it.
    return leaving_.wait_to_leave();
  }
  if (const Badge* later = runs_.overtaker())
    return state_.end(LauncherPhase::left, describe_outsider(*later, runs_.run_id()));
  catch_up();
  votes_.recall_vote();
  budget_.is_spent() ? budget_.end_unless_excused() : planning_.advance_plans();
}

void AttemptAgreement::catch_up() {
  int running = 0;
  const Status* member = nullptr;
  const Status* introducer = nullptr;
  for (const auto& [id, each] : roster_.all()) {
    const Status& peer = each.status;
    // This launcher gave up on a plan, but another heard all its members accept it.
    const auto started = std::ranges::find(state_.abandoned, peer.history.tag, &AttemptPlan::tag);
    if (started != state_.abandoned.end()) {
      record_start(*started);
      if (self_.history.place == 0) budget_.excuse_attempt();
    }
    // A member's twin must not pass for a spare that the attempt has left out.
    if (!peer.is_well() || !each.is_present || peer.launcher == self_.launcher) continue;
    if (is_introduced_by(peer)) introducer = &peer;
    running = member != nullptr && member->tag == peer.tag ? running + 1 : 1;
    member = &peer;
  }
  // All ran it after this launcher started, so a former self was in no later attempt.
  if (introducer != nullptr) {
    member = introducer;
  } else if (member == nullptr || running < rules_.places - member->history.shortfall) {
    return;
  }
  state_.join_run(member->run, member->roll);
  self_.cause.clear();
  state_.has_news |= !std::exchange(self_.caught_up, true);
}

bool AttemptAgreement::is_introduced_by(const Status& node_0) const {
  return self_.role != Role::coordinator && node_0.outlook.is_whole &&
         (self_.caught_up || std::ranges::count(node_0.newcomers, self_.incarnation) > 0);
}

/// A follower takes node 0's word for the members that it does not hear.
void AttemptAgreement::await_members() {
  bool is_agreed = self_.role == Role::coordinator ||
                   roster_[plan_.members.front().id()].status.history.tag == plan_.tag;
  // A follower that gets node 0 must first connect with the other followers.
  const Duration to_connect =
      (state_.launchers() - roster_.succession().standing()) * kHandshakeShare;
  votes_.await_records();
  bool is_refused = state_.awake - std::max(state_.phase_since, votes_.record_awaited_at()) >=
                        rules_.silence + kCallingAgain + to_connect ||
                    self_.interrupted || self_.is_leaving;
  const auto await = [&](const Member& each, bool has_accepted) {
    const Peer& peer = roster_[each.id()];
    if (!roster_.expects(each.id())) return;
    if (has_accepted && (peer.status.is_recorded() || peer.status.history.tag == plan_.tag)) return;
    is_agreed = false;
    is_refused |=
        peer.has_exited() || peer.is_silent || (!has_accepted && peer.status.ballot > each.ballot);
  };
  for (const Member& member : plan_.members) {
    const Status& status = roster_[member.id()].status;
    await(member, status.tag == plan_.tag &&
                      (status.phase != LauncherPhase::idle || status.history.tag == plan_.tag));
  }
  for (const Member& lender : plan_.lenders)
    await(lender, roster_[lender.id()].status.tag == plan_.tag);
  if (is_agreed && !self_.is_leaving) {
    record_start(plan_);
    self_.cause.clear();
    state_.enter(LauncherPhase::running);
  } else if (is_refused) {
    state_.abandon_plan();
  }
}

void AttemptAgreement::record_start(AttemptPlan plan) {
  std::erase_if(state_.abandoned,
                [&](const AttemptPlan& each) { return each.ballot <= plan.ballot; });
  if (plan.is_first || plan.follows != self_.history.ballot) state_.member_since = plan.ballot;
  pace_.begin_pace(state_.member_since == plan.ballot);
  budget_.begin_attempt();
  budget_.hear_headway(plan.headway);
  self_.proxies.clear();
  self_.history = {plan.ballot, plan.tag,   plan.restarts, place_in(plan, self_.launcher),
                   plan.base,   plan.faults};
  self_.history.paces = plan.paces;
  self_.history.move = plan.move;
  self_.history.shortfall = rules_.places - static_cast<int>(plan.members.size());
  self_.history.barred = plan.barred;
  state_.join_run(plan.run, std::make_shared<Roll>(plan.roll));
  self_.newest_ballot = std::max(self_.newest_ballot, plan.ballot);
  state_.note_input(plan.input);
  self_.caught_up = state_.has_news = true;
  if (self_.cause.empty()) self_.cause = "the attempt could not be started on every node";
  for (const Member& each : plan.members) {
    if (!roster_[each.id()].is_gone) state_.holders[each.incarnation] = plan.ballot;
  }
  state_.last_members = std::move(plan.members);
}

/// A coordinator hears every launcher, so a large job beats more slowly.
Duration AttemptAgreement::heartbeat_period() const {
  const Duration steady = std::clamp<Duration>(state_.launchers() * 16ms, 250ms, kLongestHeartbeat);
  // A plan may be waiting for the news that two launchers now hear each other.
  const bool is_awaited = self_.phase == LauncherPhase::idle && self_.heard != announced_heard_;
  const auto missing =
      self_.role == Role::coordinator ? state_.launchers() - std::ssize(self_.heard) : 0;
  return is_awaited ? std::clamp<Duration>(missing * 16ms, 16ms, steady) : steady;
}

Time AttemptAgreement::deadline() const {
  const bool is_planning = self_.phase == LauncherPhase::idle && planning_.has_plan_in_sight();
  const Duration to_heartbeat = announced_at_ + heartbeat_period() - state_.awake;
  if (self_.phase == LauncherPhase::idle && state_.awake == state_.phase_since)
    return state_.last_advance + 1ms;
  return state_.last_advance +
         std::min(to_heartbeat, is_planning || !self_.is_recorded() ? kIdleTick : kBusyTick);
}

const Status* AttemptAgreement::take_announcement() {
  if (!std::exchange(state_.has_news, false) && state_.awake < announced_at_ + heartbeat_period())
    return nullptr;
  announced_at_ = state_.awake;
  announced_heard_ = self_.heard;
  return &self_;
}

}  // namespace landfall
