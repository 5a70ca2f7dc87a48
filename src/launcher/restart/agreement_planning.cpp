// Between attempts: proposing and accepting a plan, or giving up.

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/format.hpp"
#include "base/hash.hpp"
#include "launcher/restart/attempt_agreement.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

/// Each member of a plan leaves the one before it this long to propose it.
constexpr Duration kTurn = 300ms;
/// The last words of a launcher may come this long after another has told of its end.
constexpr Duration kStraggling = 1s;
constexpr const char* kDisagreement = "the launchers did not agree";

std::string describe_wait(const std::string& what, Duration wait) {
  return fmt::format("{} within {} (--startup-timeout)", what, format_duration(wait));
}

}  // namespace

std::string AttemptAgreement::advice() const {
  return awake_ - advised_since_ >= kSettling ? self_.outlook.advice : "";
}

void AttemptAgreement::set_advice(const std::string& advice, bool is_outage) {
  if (self_.outlook.advice.empty()) advised_since_ = awake_;
  self_.outlook.advice = advice;
  self_.outlook.is_outage = is_outage;
  outage_since_ = is_outage ? std::optional(outage_since_.value_or(awake_)) : std::nullopt;
}

/// A launcher that has stopped cannot be replaced before then, so that time is not for giving up.
bool AttemptAgreement::awaits_silence_limit() const {
  if (self_.run == 0 || self_.phase > LauncherPhase::accepted) return false;
  return std::ranges::any_of(
      roster_.present(), [&](const Peer* each) { return awake_ - each->heard_at >= kSettling; });
}

/// Those that seem busy may be the dead whom it gave up on, unless one has been heard since.
bool AttemptAgreement::may_yet_follow_quitter() const {
  if (self_.phase != LauncherPhase::idle) return false;
  // A follower waits to see whether its other guides give up too, or are dead.
  if (self_.role == Role::follower) return awake_ < quitter_->heard_at + rules_.silence + kSettling;
  std::optional<Duration> last_heard;
  for (const Peer* each : roster_.present()) {
    if (each->status.phase != LauncherPhase::idle)
      last_heard = std::max(last_heard.value_or(0s), each->heard_at);
  }
  return last_heard && *last_heard < quitter_->heard_at + kStraggling;
}

void AttemptAgreement::wait_as_idle() {
  if (self_.is_leaving) {
    recall_vote();  // Its successor inherits the vote, but could not recall it.
    return wait_to_leave();
  }
  if (const Badge* later = overtaker())
    return end(LauncherPhase::left, describe_outsider(*later, run_id_));
  catch_up();
  recall_vote();
  if (self_.history.ballot != 0 && self_.history.restarts >= rules_.max_restarts &&
      !self_.history.is_excused) {
    if (may_yet_be_excused()) return;
    // The cause may be the last word of another launcher, which ends in the same way.
    const auto limit = fmt::format("; no restart is left (--max-restarts {})", rules_.max_restarts);
    return end(LauncherPhase::failed, self_.cause.substr(0, self_.cause.find(limit)) + limit);
  }
  Launchers idle;
  bool others_are_busy = false;
  bool job_runs = false;
  bool others_are_ending = false;
  for (const Peer* each : roster_.present()) {
    const Status& status = each->status;
    if (status.phase == LauncherPhase::idle && !status.is_leaving) idle.push_back(&status);
    others_are_busy |= status.phase != LauncherPhase::idle;
    job_runs |= status.phase == LauncherPhase::running || status.phase == LauncherPhase::done;
    others_are_ending |= status.phase == LauncherPhase::ending;
  }
  std::ranges::sort(
      idle, {}, [](const Status* each) { return std::pair(each->launcher, ~each->incarnation); });
  self_.outlook.members_are_dead = are_all_members_dead(idle);
  if (job_runs || others_are_ending || hears_a_leaver()) hold_wait();
  if (self_.interrupted || job_has_failed_) {
    // A spare has nothing to say about how the last attempt ends.
    if (!self_.cause.empty() || !others_are_busy) {
      end(LauncherPhase::failed, self_.cause.empty() ? "the job was interrupted" : self_.cause);
    }
  } else if (accept_a_proposal() || has_open_proposal()) {
    return;
  } else if (self_.role == Role::follower) {
    wait_as_follower();
  } else {
    // Ranks in their grace period still write to the files that their successors would open.
    others_are_ending ? forget_prospects() : try_to_plan(idle, others_are_busy);
  }
}

/// Where datagrams are lost one way, the ranks here may have joined a Job that the others never
/// did. And only node 0 knows whether any rank was started.
bool AttemptAgreement::may_have_an_excuse() const {
  const History& own = self_.history;
  const bool is_trial = plan_.is_trial && plan_.tag == own.tag;
  const bool may_be_unformed =
      (own.saw_silence || !have_ranks_started_) && own.stored.id.ballot != own.ballot;
  return may_be_unformed || is_trial;
}

bool AttemptAgreement::may_yet_be_excused() {
  History& own = self_.history;
  if (!may_have_an_excuse() || self_.interrupted || job_has_failed_) return false;
  // A guide that was in the attempt fails the job, unless it hears of an excuse.
  bool others_may_know = std::ranges::any_of(
      roster_.guides(), [&](const Status* each) { return each->history.tag == own.tag; });
  for (const Member& member : last_members_) {
    const Peer& heard = roster_[member.id()];
    const Status& peer = heard.status;
    own.is_excused |= peer.history.tag == own.tag && peer.history.is_excused;
    if (heard.is_present) {
      others_may_know |= peer.history.tag != own.tag || peer.has_ranks();
      continue;
    }
    // The word of node 0 may never come, and no Job can have formed without the ranks here.
    if (!have_ranks_started_ && &member == &last_members_.front()) excuse_attempt();
    others_may_know |= !heard.has_exited() && is_heard_by_others(member);
  }
  own.is_excused |= self_.newest_ballot > own.ballot;
  return own.is_excused || others_may_know;
}

bool AttemptAgreement::is_heard_by_others(const Member& member) const {
  return std::ranges::any_of(
      roster_.present(), [&](const Peer* each) { return each->status.hears(member.incarnation); });
}

bool AttemptAgreement::accept_a_proposal() {
  for (const Peer* each : roster_.present()) {
    const std::optional<AttemptPlan>& plan = each->status.proposal;
    if (!plan) continue;
    const auto lender = std::ranges::find(plan->lenders, self_.incarnation, &Member::incarnation);
    const bool lends = lender != plan->lenders.end();
    const int place = place_in(*plan, self_.launcher);
    if (!lends && place < 0) continue;
    const Member& seen = lends ? *lender : plan->members[place];
    if (seen.incarnation != self_.incarnation || seen.ballot != self_.ballot) continue;
    if (plan->is_first && self_.heard_of_run != 0) continue;
    if (plan->run == ended_run_ || (self_.run != 0 && plan->run != self_.run)) continue;
    lends ? lend_vote(*plan) : accept(*plan);
    return true;
  }
  return false;
}

/// The launcher stays idle. Like an heir's, its vote counts again only beside a launcher that has
/// ended that attempt.
void AttemptAgreement::lend_vote(const AttemptPlan& plan) {
  self_.ballot = plan.ballot;
  self_.tag = plan.tag;
  vote_in(plan.run);
  loan_ = Loan{plan, std::exchange(self_.vote.started, plan.ballot)};
  forget_prospects();
  has_news_ = true;
}

/// A plan starts no rank once a member has given up on it.
void AttemptAgreement::recall_vote() {
  const auto has_given_up_on_it = [&](const Member& member) {
    const Status& status = roster_[member.id()].status;
    return status.phase == LauncherPhase::idle && status.ballot > member.ballot &&
           status.history.ballot < loan_->plan.ballot;
  };
  if (!loan_ || std::ranges::none_of(loan_->plan.members, has_given_up_on_it)) return;
  self_.vote.started = std::max(loan_->started_before, self_.history.ballot);
  loan_.reset();
  has_news_ = true;
}

void AttemptAgreement::accept(const AttemptPlan& plan) {
  const auto has_only_run_the_last = [&](const Member& each) {
    return place_of(each.id()) >= 0 && each.ballot == plan_.ballot;
  };
  if (plan_.tag != self_.history.tag || !std::ranges::all_of(plan.members, has_only_run_the_last))
    same_members_since_ = plan.ballot;
  plan_ = plan;
  places_.assign(launchers(), -1);
  for (int place = 0; place < rules_.places; ++place) places_[plan.members[place].launcher] = place;
  self_.ballot = plan.ballot;
  self_.tag = plan.tag;
  vote_in(plan.run);
  roster_.forget_fates();
  enter(LauncherPhase::accepted);
}

void AttemptAgreement::try_to_plan(const Launchers& idle, bool others_are_busy) {
  Prospect prospect = plan_attempt(idle, rules_.places, rules_.spares, last_members_);
  const bool is_first = prospect.plan && prospect.plan->is_first;
  if (is_first && !unmet_spares().empty()) {
    prospect = {std::nullopt, name_all("spare launcher", unmet_spares()) + " did not join"};
  } else if (is_first) {
    heed_traces(prospect);
  }
  if (has_disk(idle) && !prospect.plan && !list_successors(idle, rules_.places).empty())
    prospect = {std::nullopt, "its checkpoint in memory is lost", CheckpointId{}};
  await_parted_members(prospect);
  // The missing pieces may be with those that wait for another plan.
  if (prospect.is_loss() && others_are_busy) prospect = {std::nullopt, kDisagreement};
  set_advice(others_are_busy ? "" : prospect.advice, prospect.is_outage);
  if (outage_since_) {
    // All who are needed live, and to give up would drop their checkpoint.
    hold_wait();
    if (rules_.has_fixed_ports && awake_ - *outage_since_ >= rules_.patience)
      prospect.plan = prospect.trial;
  }
  if (!prospect.is_loss()) {
    lost_since_.reset();
  } else if (!lost_since_) {
    lost_since_ = awake_;
  }
  was_cut_ |= prospect.is_loss() || prospect.is_outage;
  if (prospect.is_loss()) do_without_memory(prospect, idle);
  const bool is_surveyed = survey(prospect.plan, idle);
  self_.outlook.last_words = {};
  if (!prospect.plan) return wait_or_give_up(prospect, idle, others_are_busy);
  if (give_up_if_unagreed()) return;

  AttemptPlan& plan = *prospect.plan;
  // Those about to be idle are better members than spares.
  const bool waits = others_are_busy || may_yet_improve(plan, idle);
  if (!plannable_since_ || (!is_surveyed && !waits)) plannable_since_ = awake_;
  // Members of the last attempt go first, since they know whom the plan replaces. A launcher
  // proposes a plan without itself only if all its members are followers.
  const auto seniority = [&](const Status& each) {
    return std::tuple(plan.has_member(each.incarnation), each.history.ballot, -each.launcher);
  };
  Duration settling = waits ? kSettling : 0s;
  Duration turns{};
  for (const Status* each : idle) {
    if (each->role == Role::follower || seniority(*each) <= seniority(self_)) continue;
    if (plan.has_member(each->incarnation) && !plan.has_member(self_.incarnation)) return;
    if (each->history.ballot > self_.history.ballot) settling = kSettling;
    turns += kTurn;
  }
  if (is_surveyed && awake_ >= *plannable_since_ + settling + turns) propose(std::move(plan), idle);
}

/// Whether more launchers are likely to hear each other in a moment. No guarantee rests on this
/// wait. It spares a transfer of the checkpoint, during which some pieces have one copy.
bool AttemptAgreement::may_yet_improve(const AttemptPlan& plan, const Launchers& idle) const {
  for (std::size_t place = 0; !lost_since_ && place < last_members_.size(); ++place) {
    const LauncherId last = last_members_[place].id();
    const LauncherId next = plan.members[place].id();
    // A launcher that the cut has parted from the twin has seen no loss, but the twin shows it.
    if ((was_cut_ || next.launcher == last.launcher) && next != last && !roster_[last].has_exited())
      return true;
  }
  // A spare should have met the others before they begin, to know that the run is its own.
  const auto lacks_some = [&](const Status* each) {
    const int due =
        each->role == Role::follower ? roster_.succession().standing() + 1 : launchers();
    return std::ssize(each->heard) < due;
  };
  return self_.role == Role::stand_in || (plan.is_first && std::ranges::any_of(idle, lacks_some));
}

/// Any of them may be all that is left of a job under way, which must not begin again.
std::vector<int> AttemptAgreement::unmet_spares() const {
  std::vector<int> unmet;
  for (int launcher = rules_.places; launcher < launchers(); ++launcher) {
    const Status& status = roster_.best(launcher).status;
    if (status.incarnation == 0 || status.run != 0 || status.heard_of_run != 0)
      unmet.push_back(launcher);
  }
  return unmet;
}

void AttemptAgreement::wait_or_give_up(const Prospect& prospect, const Launchers& idle,
                                       bool others_are_busy) {
  plannable_since_.reset();
  if (prospect.is_outage) return;
  // Its own reason would now name the launcher that has just left, too.
  if (!others_are_busy && quitter_) return leave_with(quitter_->words);
  if (prospect.is_final) return give_up({prospect.obstacle});
  if (is_left_over())
    return give_up({"the others may have finished the job without this one", true});
  // Once another has given up, the obstacle would name that launcher and hide the cause.
  const Status* earlier = nullptr;
  for (const auto& [id, each] : roster_.all()) {
    if (each.status.has_given_up() && each.heard_at > waiting_since_) earlier = &each.status;
  }
  if (last_prospect_.obstacle.empty() || (last_prospect_.is_loss() && !prospect.is_loss()) ||
      earlier == nullptr) {
    last_prospect_ = prospect;
  }
  self_.outlook.last_words = explain(last_prospect_);
  if (awake_ - waiting_since_ >= rules_.patience) {
    // A follower whose guide has just given up has yet to find the other holders.
    if (self_.role == Role::stand_in && earlier != nullptr && last_prospect_.is_loss())
      return leave_with({earlier->cause, earlier->is_in_doubt});
    return give_up(self_.outlook.last_words);
  }
  if (prospect.is_loss() && !has_disk(idle) && is_certain(prospect)) give_up(explain(prospect));
}

/// Only a launcher that has been in every attempt since the checkpoint's origin knows which
/// processes hold it. Each must be proved dead, or have been heard well after the loss first
/// showed. A twin does not answer for one.
bool AttemptAgreement::is_certain(const Prospect& loss) const {
  if (self_.history.ballot < self_.newest_ballot || member_since_ > loss.lost.value().ballot ||
      std::ranges::count(self_.holdings, *loss.lost, &Holding::origin) == 0) {
    return false;
  }
  auto unheard_holders = holders_;
  for (int launcher = 0; launcher < launchers(); ++launcher) {
    const Peer& peer = roster_.best(launcher);
    if (!peer.is_present && !peer.is_gone) return false;
  }
  for (const Peer* each : roster_.present()) {
    if (&each->status != &self_ && each->heard_at < *lost_since_ + kSettling) return false;
    unheard_holders.erase(each->status.incarnation);
  }
  return std::ranges::none_of(unheard_holders,
                              [&](const auto& each) { return each.second >= loss.lost->ballot; });
}

void AttemptAgreement::propose(AttemptPlan plan, const Launchers& idle) {
  const bool is_member = plan.has_member(self_.incarnation);
  // Only a member's next plan is sure to have a higher ballot.
  plan.tag = hash_of(self_.incarnation + (is_member ? 0 : ++offers_), plan.ballot);
  if (plan.is_first) plan.run = plan.tag;
  const Status* witness = std::ranges::max(idle, {}, [&](const Status* each) {
    return std::tuple(!each->cause.empty(), each->history.ballot, each == &self_);
  });
  const bool lacks_cause = witness->cause.empty() && !plan.is_first;
  plan.news.insert(0, lacks_cause ? "all launchers of the last attempt have gone" : witness->cause);
  if (is_member) accept(plan);
  self_.proposal = std::move(plan);
  offered_at_ = awake_;
  has_news_ = true;
}

/// Of a plan in which this launcher has no place. Withdraws it once it can come to nothing more.
bool AttemptAgreement::has_open_proposal() {
  if (!self_.proposal) return false;
  const auto may_yet_start = [&](const Member& member) {
    const Peer& peer = roster_[member.id()];
    return peer.is_present &&
           (peer.status.ballot == member.ballot || peer.status.phase == LauncherPhase::accepted);
  };
  if (awake_ - offered_at_ < rules_.silence &&
      std::ranges::all_of(self_.proposal->members, may_yet_start))
    return true;
  self_.proposal.reset();
  forget_prospects();
  has_news_ = true;
  return false;
}

std::vector<int> AttemptAgreement::list_the_vanished() const {
  std::vector<int> vanished;
  for (int launcher = 0; launcher < launchers(); ++launcher) {
    const Peer& peer = roster_.best(launcher);
    if (!peer.is_present && peer.status.phase != LauncherPhase::left) vanished.push_back(launcher);
  }
  return vanished;
}

/// Whether those that have only fallen silent have the votes to replace this launcher by a twin.
bool AttemptAgreement::may_the_unheard_go_on() const {
  CastVotes votes;
  for (const auto& [id, peer] : roster_.all()) {
    if (peer.is_silent && !peer.has_exited())
      votes.emplace(id.launcher, peer.status.vote_in(self_.run));
  }
  // Its own vote may have gone to a twin that it has never heard.
  if (!is_on(*self_.roll, self_.launcher, self_.vote.id)) votes.emplace(self_.launcher, kAnyVote);
  for (int launcher = 0; self_.role == Role::stand_in && launcher < launchers(); ++launcher) {
    if (entries_of(roster_.all(), launcher).empty()) votes.emplace(launcher, kAnyVote);
  }
  return self_.run != 0 && missing_votes(*self_.roll, votes).empty();
}

LastWords AttemptAgreement::explain(const Prospect& prospect) const {
  const std::vector<int> vanished = list_the_vanished();
  if (prospect.is_loss()) {
    // A launcher that hears nobody may itself have been replaced.
    const bool may_be_replaced =
        std::ssize(vanished) >= std::min(rules_.places, launchers() - 1) || may_the_unheard_go_on();
    if (vanished.empty() || !may_be_replaced) return {prospect.obstacle};
    return {name_all("launcher", vanished) +
                " are gone with the checkpoint, and may have finished the job without this one",
            true};
  }
  const auto were_in_run = std::ranges::count_if(vanished, [&](int launcher) {
    return self_.run != 0 &&
           (self_.role == Role::stand_in || roster_.best(launcher).status.run == self_.run);
  });
  const std::string cause = describe_wait(prospect.obstacle, rules_.patience);
  if (were_in_run < rules_.places) return {cause};
  return {cause + "; the others may have finished the job without this one", true};
}

bool AttemptAgreement::give_up_if_unagreed() {
  if (awake_ - waiting_since_ < rules_.patience + 4 * kSettling) return false;
  give_up({describe_wait(kDisagreement, rules_.patience)});
  return true;
}

void AttemptAgreement::give_up(LastWords words) {
  if (!outsiders_.empty())
    words.cause += "; " + describe_outsider(outsiders_.begin()->second.badge, run_id_);
  if (!self_.cause.empty()) words.cause.insert(0, self_.cause + "; cannot restart: ");
  leave_with(words);
}

/// A follower takes node 0's word for the members that it does not hear.
void AttemptAgreement::await_members() {
  bool is_agreed = self_.role == Role::coordinator ||
                   roster_[plan_.members.front().id()].status.history.tag == plan_.tag;
  // A follower that gets node 0 must first connect with the other followers.
  const Duration to_connect = (launchers() - roster_.succession().standing()) * kHandshakeShare;
  await_records();
  bool is_refused = awake_ - std::max(phase_since_, record_awaited_at_) >=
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
    enter(LauncherPhase::running);
  } else if (is_refused) {
    abandoned_.push_back(plan_);
    enter(LauncherPhase::idle);
  }
}

void AttemptAgreement::record_start(AttemptPlan plan) {
  std::erase_if(abandoned_, [&](const AttemptPlan& each) { return each.ballot <= plan.ballot; });
  if (plan.is_first || plan.follows != self_.history.ballot) member_since_ = plan.ballot;
  if (member_since_ == plan.ballot) best_pace_ = 0;
  paced_since_.reset();
  self_.proxies.clear();
  self_.history = {plan.ballot, plan.tag,   plan.restarts, place_in(plan, self_.launcher),
                   plan.base,   plan.faults};
  self_.history.paces = plan.paces;
  self_.history.move = plan.move;
  self_.is_stalled = have_ranks_started_ = has_stopped_to_move_ = false;
  join_run(plan.run, std::make_shared<Roll>(plan.roll));
  self_.newest_ballot = std::max(self_.newest_ballot, plan.ballot);
  note_input(plan.input);
  self_.caught_up = has_news_ = true;
  if (self_.cause.empty()) self_.cause = "the attempt could not be started on every node";
  for (const Member& each : plan.members) {
    if (!roster_[each.id()].is_gone) holders_[each.incarnation] = plan.ballot;
  }
  last_members_ = std::move(plan.members);
}

}  // namespace landfall
