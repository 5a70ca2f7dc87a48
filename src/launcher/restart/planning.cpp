#include "launcher/restart/planning.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/format.hpp"
#include "base/hash.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

/// Each member of a plan leaves the one before it this long to propose it.
constexpr Duration kFirstTurn = 300ms;
/// The last words of a launcher may come this long after another has told of its end.
constexpr Duration kStraggling = 1s;
constexpr const char* kDisagreement = "the launchers did not agree";

std::string describe_wait(const std::string& what, Duration wait) {
  return fmt::format("{} within {} (--startup-timeout)", what, format_duration(wait));
}

}  // namespace

void Planning::advance_plans() {
  if (wait_.outlook != state_.outlooks) wait_ = {state_.outlooks};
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
  if (job_runs || others_are_ending || leaving_.hears_a_leaver()) state_.hold_wait();
  if (self_.interrupted || state_.job_has_failed) {
    // A spare has nothing to say about how the last attempt ends.
    if (!self_.cause.empty() || !others_are_busy) {
      state_.end(LauncherPhase::failed,
                 self_.cause.empty() ? "the job was interrupted" : self_.cause);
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

void Planning::forget_prospects() {
  state_.clear_outlook();
  wait_ = {state_.outlooks};
}

/// A spare, or a launcher that has been replaced, gives up only for itself.
void Planning::note_quitter(const Status& peer) {
  const std::uint64_t run = self_.known_run();
  if (self_.phase != LauncherPhase::idle || !peer.has_given_up() || peer.run != run) return;
  std::uint32_t newest = std::max(self_.newest_ballot, peer.newest_ballot);
  for (const auto& [id, each] : roster_.all()) {
    if (each.status.run == run) newest = std::max(newest, each.status.newest_ballot);
  }
  if (peer.history.ballot >= newest)
    quitter_ = Quitter{{peer.cause, peer.is_in_doubt}, state_.awake};
}

void Planning::review_quitter() {
  if (quitter_ && !may_yet_follow_quitter()) quitter_.reset();
}

/// Those that seem busy may be the dead whom it gave up on, unless one has been heard since.
bool Planning::may_yet_follow_quitter() const {
  if (self_.phase != LauncherPhase::idle) return false;
  // A follower waits to see whether its other guides give up too, or are dead.
  if (self_.role == Role::follower)
    return state_.awake < quitter_->heard_at + rules_.silence + kSettling;
  std::optional<Duration> last_heard;
  for (const Peer* each : roster_.present()) {
    if (each->status.phase != LauncherPhase::idle)
      last_heard = std::max(last_heard.value_or(0s), each->heard_at);
  }
  return last_heard && *last_heard < quitter_->heard_at + kStraggling;
}

/// A follower plans nothing. It waits for as long as its guides would, and gives their reason.
void Planning::wait_as_follower() {
  // It may have been a stand-in.
  wait_.plannable_since = wait_.lost_since = std::nullopt;
  const Status* senior = std::ranges::max(roster_.guides(), {},
                                          [](const Status* each) { return each->history.ballot; });
  const Outlook& outlook = senior->outlook;
  state_.set_advice(outlook.advice, outlook.is_outage);
  bool may_plan = false;
  for (const Status* guide : roster_.guides()) {
    if (guide->outlook.is_on_hold || (guide->outlook.awaits_other_run && self_.run == 0))
      state_.waiting_since = state_.awake;
    may_plan |= guide->outlook.last_words.cause.empty();
  }
  if (state_.awake - state_.waiting_since < rules_.patience) return;
  // A guide that it has just met has not counted its pieces yet.
  const bool is_counted = state_.awake - roster_[senior->id()].present_since >= kSettling;
  if (!may_plan && is_counted) return give_up(outlook.last_words);
  give_up_if_unagreed();
}

bool Planning::accept_a_proposal() {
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
    if (plan->run == runs_.ended_run() || (self_.run != 0 && plan->run != self_.run)) continue;
    lends ? votes_.lend_vote(*plan) : accept(*plan);
    return true;
  }
  return false;
}

void Planning::accept(const AttemptPlan& plan) {
  votes_.note_plan(plan);
  plan_ = plan;
  state_.places.assign(state_.launchers(), -1);
  for (int place = 0; place < state_.plan_size(); ++place)
    state_.places[plan.members[place].launcher] = place;
  self_.ballot = plan.ballot;
  self_.tag = plan.tag;
  state_.vote_in(plan.run);
  roster_.forget_fates();
  state_.enter(LauncherPhase::accepted);
}

void Planning::try_to_plan(const Launchers& idle, bool others_are_busy) {
  JobSize size = rules_.size();
  size.resumes = traces_.may_resume_without_some(idle);
  Prospect prospect = plan_attempt(idle, size, state_.last_members);
  const bool is_first = prospect.plan && prospect.plan->is_first;
  if (is_first && !unmet_spares().empty() && !size.resumes) {
    prospect = {std::nullopt, name_all("spare launcher", unmet_spares()) + " did not join"};
  } else if (is_first) {
    traces_.heed_traces(prospect);
  }
  if (traces_.has_disk(idle) && !prospect.plan && !list_successors(idle).empty())
    prospect = {std::nullopt, "its checkpoint in memory is lost", CheckpointId{}};
  links_.await_parted_members(prospect);
  // The missing pieces may be with those that wait for another plan.
  if (prospect.is_loss() && others_are_busy) prospect = {std::nullopt, kDisagreement};
  state_.set_advice(others_are_busy ? "" : prospect.advice, prospect.is_outage);
  if (state_.outage_since) {
    // All who are needed live, and to give up would drop their checkpoint.
    state_.hold_wait();
    if (rules_.has_fixed_ports && state_.awake - *state_.outage_since >= rules_.patience)
      prospect.plan = prospect.trial;
  }
  if (!prospect.is_loss()) {
    wait_.lost_since.reset();
  } else if (!wait_.lost_since) {
    wait_.lost_since = state_.awake;
  }
  wait_.was_cut |= prospect.is_loss() || prospect.is_outage ||
                   (rules_.slack > 0 && !prospect.plan && !others_are_busy);
  if (prospect.is_loss()) do_without_memory(prospect, idle);
  const bool is_surveyed = links_.survey(prospect.plan, idle);
  self_.outlook.last_words = {};
  if (!prospect.plan) return wait_or_give_up(prospect, idle, others_are_busy);
  if (give_up_if_unagreed()) return;

  AttemptPlan& plan = *prospect.plan;
  // Those about to be idle are better members than spares.
  const bool waits = others_are_busy || may_yet_improve(plan, idle);
  if (!wait_.plannable_since || (!is_surveyed && !waits)) wait_.plannable_since = state_.awake;
  // Members of the last attempt go first, since they know whom the plan replaces. A launcher
  // proposes a plan without itself only if all its members are followers.
  const auto seniority = [&](const Status& each) {
    return std::tuple(plan.has_member(each.incarnation), each.history.ballot, -each.launcher);
  };
  Duration settling = waits ? kSettling : 0s;
  // Rival plans are all dropped, and would be again for as long as the first member is that slow.
  const auto dropped = static_cast<int>(std::min<std::size_t>(state_.abandoned.size(), 8));
  const Duration turn = std::min(kFirstTurn * (1 << dropped), std::max(kFirstTurn, rules_.silence));
  Duration turns{};
  for (const Status* each : idle) {
    if (each->role == Role::follower || seniority(*each) <= seniority(self_)) continue;
    if (plan.has_member(each->incarnation) && !plan.has_member(self_.incarnation)) return;
    if (each->history.ballot > self_.history.ballot) settling = kSettling;
    turns += turn;
  }
  if (is_surveyed && state_.awake >= *wait_.plannable_since + settling + turns)
    propose(std::move(plan), idle);
}

/// Whether more launchers are likely to hear each other in a moment. No guarantee rests on this
/// wait. It spares a transfer of the checkpoint, during which some pieces have one copy.
bool Planning::may_yet_improve(const AttemptPlan& plan, const Launchers& idle) const {
  for (std::size_t place = 0; !wait_.lost_since && place < state_.last_members.size(); ++place) {
    const LauncherId last = state_.last_members[place].id();
    if (plan.members.size() != state_.last_members.size()) {
      if (wait_.was_cut && !plan.has_member(last.incarnation) && !roster_[last].has_exited())
        return true;
      continue;
    }
    const LauncherId next = plan.members[place].id();
    // A launcher that the cut has parted from the twin has seen no loss, but the twin shows it.
    if ((wait_.was_cut || next.launcher == last.launcher) && next != last &&
        !roster_[last].has_exited())
      return true;
  }
  // The ranks have stopped for these, and the plan would bar one that is only slow to be heard.
  const auto is_left_out = [&](int launcher) { return place_in(plan, launcher) < 0; };
  for (const Status* each : idle) {
    if (std::ssize(plan.members) < rules_.places && each->history.ballot == plan.follows &&
        std::ranges::any_of(each->history.invited, is_left_out))
      return true;
  }
  // A spare should have met the others before they begin, to know that the run is its own.
  const auto lacks_some = [&](const Status* each) {
    const int due =
        each->role == Role::follower ? roster_.succession().standing() + 1 : state_.launchers();
    return std::ssize(each->heard) < due;
  };
  return self_.role == Role::stand_in || (plan.is_first && std::ranges::any_of(idle, lacks_some));
}

/// Any of them may be all that is left of a job under way, which must not begin again.
std::vector<int> Planning::unmet_spares() const {
  std::vector<int> unmet;
  for (int launcher = rules_.places; launcher < state_.launchers(); ++launcher) {
    const Status& status = roster_.best(launcher).status;
    if (status.incarnation == 0 || status.run != 0 || status.heard_of_run != 0)
      unmet.push_back(launcher);
  }
  return unmet;
}

void Planning::wait_or_give_up(const Prospect& prospect, const Launchers& idle,
                               bool others_are_busy) {
  wait_.plannable_since.reset();
  if (prospect.is_outage) return;
  // Its own reason would now name the launcher that has just left, too.
  if (!others_are_busy && quitter_) return state_.leave_with(quitter_->words);
  if (prospect.is_final) return give_up({prospect.obstacle});
  if (runs_.is_left_over())
    return give_up({"the others may have finished the job without this one", true});
  // Once another has given up, the obstacle would name that launcher and hide the cause.
  const Status* earlier = nullptr;
  for (const auto& [id, each] : roster_.all()) {
    if (each.status.has_given_up() && each.heard_at > state_.waiting_since) earlier = &each.status;
  }
  if (wait_.last_prospect.obstacle.empty() ||
      (wait_.last_prospect.is_loss() && !prospect.is_loss()) || earlier == nullptr) {
    wait_.last_prospect = prospect;
  }
  self_.outlook.last_words = explain(wait_.last_prospect);
  if (state_.awake - state_.waiting_since >= rules_.patience) {
    // A follower whose guide has just given up has yet to find the other holders.
    if (self_.role == Role::stand_in && earlier != nullptr && wait_.last_prospect.is_loss())
      return state_.leave_with({earlier->cause, earlier->is_in_doubt});
    return give_up(self_.outlook.last_words);
  }
  if (prospect.is_loss() && !traces_.has_disk(idle) && is_certain(prospect))
    give_up(explain(prospect));
}

/// Only a launcher that has been in every attempt since the checkpoint's origin knows which
/// processes hold it, or may have inherited it. Each must be proved dead, or have been heard well
/// after the loss first showed. A twin does not answer for one.
bool Planning::is_certain(const Prospect& loss) const {
  if (self_.history.ballot < self_.newest_ballot ||
      state_.member_since > loss.lost.value().ballot ||
      std::ranges::count(self_.holdings, *loss.lost, &Holding::origin) == 0) {
    return false;
  }
  auto unheard_holders = state_.holders;
  for (int launcher = 0; launcher < state_.launchers(); ++launcher) {
    const Peer& peer = roster_.best(launcher);
    if (!peer.is_present && !peer.is_gone) return false;
  }
  for (const Peer* each : roster_.present()) {
    if (&each->status != &self_ && each->heard_at < *wait_.lost_since + kSettling) return false;
    unheard_holders.erase(each->status.incarnation);
  }
  return unheard_holders.empty();
}

void Planning::propose(AttemptPlan plan, const Launchers& idle) {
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
  offered_at_ = state_.awake;
  state_.has_news = true;
}

/// Of a plan in which this launcher has no place. Withdraws it once it can come to nothing more.
bool Planning::has_open_proposal() {
  if (!self_.proposal) return false;
  const auto may_yet_start = [&](const Member& member) {
    const Peer& peer = roster_[member.id()];
    return peer.is_present &&
           (peer.status.ballot == member.ballot || peer.status.phase == LauncherPhase::accepted);
  };
  if (state_.awake - offered_at_ < rules_.silence &&
      std::ranges::all_of(self_.proposal->members, may_yet_start))
    return true;
  self_.proposal.reset();
  forget_prospects();
  state_.has_news = true;
  return false;
}

/// As in Outlook.
bool Planning::are_all_members_dead(const Launchers& idle) const {
  const Launchers successors = list_successors(idle);
  if (successors.empty()) return false;
  const Vote& last = successors.front()->vote;
  std::set<int> dead;
  for (const Status* each : successors) dead.insert(each->launcher);
  for (const auto& [id, peer] : roster_.all()) {
    const Vote& vote = peer.status.vote;
    const Peer& heir = roster_[peer.status.will.heir];
    if (heir.status.incarnation != 0 && !heir.is_present && !heir.has_exited()) return false;
    if (peer.has_exited() && vote.run == last.run && vote.ran == last.ran) dead.insert(id.launcher);
  }
  return std::ssize(dead) >= last.places;
}

/// The job may go on from its disk. Or its script may skip the Job, if that had finished.
void Planning::do_without_memory(Prospect& loss, const Launchers& idle) {
  if (!traces_.has_disk(idle) && !choose_base(idle).sequel.is_passed) return;
  const Duration waited = state_.awake - *wait_.lost_since;
  // After a cut, holders are not all heard again at once.
  if (traces_.has_disk(idle) && waited < rules_.silence) return;
  const auto lives = [&](const Member& each) {
    return !roster_[each.id()].is_present && !roster_[each.id()].has_exited() &&
           state_.is_heard_by_others(each);
  };
  if (waited < rules_.patience && std::ranges::any_of(state_.last_members, lives))
    return state_.hold_wait();
  const bool may_return =
      waited < kSettling || std::ranges::any_of(roster_.all(), [](const auto& each) {
        return !each.second.is_present && !each.second.has_exited();
      });
  Prospect without = plan_without_memory(loss, idle, rules_.size(), state_.last_members);
  if (!traces_.has_disk(idle) && without.plan && waited < rules_.patience && may_return)
    return state_.hold_wait();
  // Where only successors speak for the last attempt, no piece is known to be lost.
  const bool may_be_held =
      !list_successors(idle).empty() &&
      std::ranges::none_of(idle, [](const Status* each) { return each->outlook.members_are_dead; });
  if (without.plan && waited < rules_.patience && may_be_held) {
    self_.outlook.advice =
        "a launcher that may hold the checkpoint in memory is not heard. If it stays away, the job "
        "goes back to the disk";
    return state_.hold_wait();
  }
  loss = std::move(without);
  self_.outlook.advice = loss.advice;
}

std::vector<int> Planning::list_the_vanished() const {
  std::vector<int> vanished;
  for (int launcher = 0; launcher < state_.launchers(); ++launcher) {
    const Peer& peer = roster_.best(launcher);
    if (!peer.is_present && peer.status.phase != LauncherPhase::left) vanished.push_back(launcher);
  }
  return vanished;
}

LastWords Planning::explain(const Prospect& prospect) const {
  const std::vector<int> vanished = list_the_vanished();
  if (prospect.is_loss()) {
    // A launcher that hears nobody may itself have been replaced.
    const bool may_be_replaced =
        std::ssize(vanished) >= std::min(rules_.least_places(), state_.launchers() - 1) ||
        state_.may_the_unheard_go_on();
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
  if (were_in_run < rules_.least_places()) return {cause};
  return {cause + "; the others may have finished the job without this one", true};
}

bool Planning::give_up_if_unagreed() {
  if (state_.awake - state_.waiting_since < rules_.patience + 4 * kSettling) return false;
  give_up({describe_wait(kDisagreement, rules_.patience)});
  return true;
}

void Planning::give_up(LastWords words) {
  words.cause += runs_.tell_of_outsider();
  if (!self_.cause.empty()) words.cause.insert(0, self_.cause + "; cannot restart: ");
  state_.leave_with(words);
}

}  // namespace landfall
