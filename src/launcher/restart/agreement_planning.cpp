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
  return awake_ - advised_since_ >= kSettling ? advice_ : "";
}

/// A launcher that has stopped cannot be replaced before then, so that time is not for giving up.
bool AttemptAgreement::awaits_silence_limit() const {
  if (self_.run == 0 || self_.phase > LauncherPhase::accepted) return false;
  for (int line = 0; line < std::ssize(peers_); ++line) {
    if (line != self_.launcher && is_present(line) && awake_ - peers_[line].heard_at >= kSettling) {
      return true;
    }
  }
  return false;
}

/// Those that seem busy may be the dead whom it gave up on, unless one has been heard since.
bool AttemptAgreement::may_yet_follow_quitter() const {
  std::optional<Duration> last_heard;
  for (int line = 0; line < std::ssize(peers_); ++line) {
    if (is_present(line) && status_of(line).phase != LauncherPhase::idle)
      last_heard = std::max(last_heard.value_or(0s), peers_[line].heard_at);
  }
  return self_.phase == LauncherPhase::idle && last_heard &&
         *last_heard < quitter_->heard_at + kStraggling;
}

void AttemptAgreement::wait_as_idle() {
  if (self_.is_leaving) return end(LauncherPhase::left, "");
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
  std::vector<const Status*> idle;
  bool others_are_busy = false;
  bool job_runs = false;
  bool others_are_ending = false;
  for (int line = 0; line < std::ssize(peers_); ++line) {
    if (!is_present(line)) continue;
    const Status& status = status_of(line);
    if (status.phase == LauncherPhase::idle) idle.push_back(&status);
    others_are_busy |= status.phase != LauncherPhase::idle;
    job_runs |= status.phase == LauncherPhase::running || status.phase == LauncherPhase::done;
    others_are_ending |= status.phase == LauncherPhase::ending;
  }
  std::ranges::sort(
      idle, {}, [](const Status* each) { return std::pair(each->launcher, ~each->incarnation); });
  if (job_runs || others_are_ending) waiting_since_ = awake_;
  if (self_.interrupted || job_has_failed_) {
    // A spare has nothing to say about how the last attempt ends.
    if (!self_.cause.empty() || !others_are_busy) {
      end(LauncherPhase::failed, self_.cause.empty() ? "the job was interrupted" : self_.cause);
    }
  } else if (!accept_a_proposal()) {
    // Ranks in their grace period still write to the files that their successors would open.
    others_are_ending ? forget_prospects() : try_to_plan(idle, others_are_busy);
  }
}

/// Where datagrams are lost one way, the ranks here may have joined a Job that the others never
/// did. And only node 0 knows whether any rank was started.
bool AttemptAgreement::may_yet_be_excused() {
  History& own = self_.history;
  const bool may_be_unformed = own.saw_silence || !have_ranks_started_;
  if (!may_be_unformed || own.stored.id.ballot == own.ballot || self_.interrupted ||
      job_has_failed_)
    return false;
  bool others_may_know = false;
  for (const Member& member : last_members_) {
    const Status& peer = status_of(member);
    own.is_excused |= peer.history.tag == own.tag && peer.history.is_excused;
    if (!is_gone(member) && is_present(line_of(member))) {
      others_may_know |= peer.history.tag != own.tag || peer.phase == LauncherPhase::running ||
                         peer.phase == LauncherPhase::ending;
      continue;
    }
    // The word of node 0 may never come, and no Job can have formed without the ranks here.
    if (!have_ranks_started_ && &member == &last_members_.front()) excuse_attempt();
    others_may_know |= !is_gone(member) && is_heard_by_others(member);
  }
  own.is_excused |= self_.newest_ballot > own.ballot;
  return own.is_excused || others_may_know;
}

bool AttemptAgreement::is_heard_by_others(const Member& member) const {
  for (int line = 0; line < std::ssize(peers_); ++line) {
    if (is_present(line) && status_of(line).hears(member.incarnation)) return true;
  }
  return false;
}

bool AttemptAgreement::accept_a_proposal() {
  for (int line = 0; line < std::ssize(peers_); ++line) {
    const std::optional<AttemptPlan>& plan = status_of(line).proposal;
    if (!plan || !is_present(line)) continue;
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
    const Status& status = status_of(member);
    return status.phase == LauncherPhase::idle && status.ballot > member.ballot &&
           status.history.ballot < loan_->plan.ballot;
  };
  if (!loan_ || std::ranges::none_of(loan_->plan.members, has_given_up_on_it)) return;
  self_.vote.started = std::max(loan_->started_before, self_.history.ballot);
  loan_.reset();
  has_news_ = true;
}

void AttemptAgreement::accept(const AttemptPlan& plan) {
  plan_ = plan;
  is_trial_ = rules_.has_fixed_ports &&
              std::ranges::any_of(self_.unreachable,
                                  [&](std::uint64_t each) { return plan.has_member(each); });
  self_.ballot = plan.ballot;
  self_.tag = plan.tag;
  vote_in(plan.run);
  for (Peer& peer : peers_) peer.fate = Fate::unknown;
  enter(LauncherPhase::accepted);
}

void AttemptAgreement::try_to_plan(const std::vector<const Status*>& idle, bool others_are_busy) {
  Prospect prospect = plan_attempt(idle, rules_.places, rules_.spares, last_members_);
  const bool is_first = prospect.plan && prospect.plan->is_first;
  if (is_first && !unmet_spares().empty()) {
    prospect = {std::nullopt, name_all("spare launcher", unmet_spares()) + " did not join"};
  }
  // The missing pieces may be with those that wait for another plan.
  if (prospect.is_loss() && others_are_busy) prospect = {std::nullopt, kDisagreement};
  if (advice_.empty()) advised_since_ = awake_;
  advice_ = others_are_busy ? "" : prospect.advice;
  if (prospect.is_outage) {
    // All who are needed live, and to give up would drop their checkpoint.
    waiting_since_ = awake_;
    outage_since_ = outage_since_.value_or(awake_);
    if (rules_.has_fixed_ports && awake_ - *outage_since_ >= rules_.patience)
      prospect.plan = prospect.trial;
  } else {
    outage_since_.reset();
  }
  if (!prospect.is_loss()) {
    lost_since_.reset();
  } else if (!lost_since_) {
    lost_since_ = awake_;
  }
  // After a cut, holders are not all heard again at once.
  if (rules_.has_disk && lost_since_ && awake_ - *lost_since_ >= rules_.silence) {
    prospect = plan_from_disk(prospect, idle, rules_.places, rules_.spares, last_members_);
    advice_ = prospect.advice;
  }
  if (!prospect.plan) return wait_or_give_up(prospect, others_are_busy);
  if (awake_ - waiting_since_ >= rules_.patience + 4 * kSettling) {
    return give_up(describe_wait(kDisagreement, rules_.patience));
  }

  AttemptPlan& plan = *prospect.plan;
  if (!plannable_since_) plannable_since_ = awake_;
  // Those about to be idle are better members than spares. And a spare should have met the others
  // before they begin, to know that the run is its own.
  const bool waits =
      others_are_busy || (is_first && std::ranges::any_of(idle, [&](const Status* each) {
                            return std::ssize(each->heard) < launchers();
                          }));
  // Members of the last attempt go first, since they know whom the plan replaces.
  const auto seniority = [](const Status& each) {
    return std::pair(each.history.ballot, -each.launcher);
  };
  const auto turn = std::ranges::count_if(plan.members, [&](const Member& member) {
    return seniority(status_of(member)) > seniority(self_);
  });
  const Duration hold = (waits ? kSettling : 0s) + turn * kTurn;
  if (plan.has_member(self_.incarnation) && awake_ >= *plannable_since_ + hold) {
    propose(std::move(plan), idle);
  }
}

/// Any of them may be all that is left of a job under way, which must not begin again.
std::vector<int> AttemptAgreement::unmet_spares() const {
  std::vector<int> unmet;
  for (int launcher = rules_.places; launcher < launchers(); ++launcher) {
    const Status& status = status_of(best_line(launcher));
    if (status.incarnation == 0 || status.run != 0) unmet.push_back(launcher);
  }
  return unmet;
}

void AttemptAgreement::wait_or_give_up(const Prospect& prospect, bool others_are_busy) {
  plannable_since_.reset();
  if (prospect.is_outage) return;
  // Its own reason would now name the launcher that has just left, too.
  if (!others_are_busy && quitter_) {
    self_.is_in_doubt = quitter_->is_in_doubt;
    return end(LauncherPhase::left, quitter_->cause);
  }
  if (is_left_over()) {
    self_.is_in_doubt = true;
    return give_up("the others may have finished the job without this one");
  }
  // Once another has given up, the obstacle would name that launcher and hide the cause.
  const bool is_found = last_prospect_.is_loss() && !prospect.is_loss();
  if (last_prospect_.obstacle.empty() || is_found ||
      std::ranges::none_of(peers_, [&](const Peer& peer) {
        return peer.status && peer.status->has_given_up() && peer.heard_at > waiting_since_;
      })) {
    last_prospect_ = prospect;
  }
  if (awake_ - waiting_since_ >= rules_.patience) {
    return last_prospect_.is_loss() ? give_up_after_loss(last_prospect_.obstacle)
                                    : give_up_waiting(last_prospect_.obstacle);
  }
  if (lost_since_ && !rules_.has_disk && is_certain(prospect))
    give_up_after_loss(prospect.obstacle);
}

/// Only a launcher that was there knows which processes hold the checkpoint. Each must be proved
/// dead, or have been heard well after the loss first showed. A twin does not answer for one.
bool AttemptAgreement::is_certain(const Prospect& loss) const {
  if (self_.history.ballot < self_.newest_ballot ||
      std::ranges::count(self_.holdings, loss.lost.value(), &Holding::id) == 0) {
    return false;
  }
  auto unheard_holders = holders_;
  unheard_holders.erase(self_.incarnation);
  for (int launcher = 0; launcher < launchers(); ++launcher) {
    const int line = best_line(launcher);
    if (!is_present(line) && !peers_[line].is_gone) return false;
  }
  for (int line = 0; line < std::ssize(peers_); ++line) {
    const Peer& peer = peers_[line];
    if (line == self_.launcher || !is_present(line)) continue;
    if (peer.heard_at < *lost_since_ + kSettling) return false;
    unheard_holders.erase(peer.status->incarnation);
  }
  return std::ranges::none_of(unheard_holders,
                              [&](const auto& each) { return each.second >= loss.lost->ballot; });
}

void AttemptAgreement::propose(AttemptPlan plan, const std::vector<const Status*>& idle) {
  plan.tag = hash_of(self_.incarnation, plan.ballot);
  if (plan.is_first) plan.run = plan.tag;
  const Status* witness = std::ranges::max(idle, {}, [&](const Status* each) {
    return std::tuple(!each->cause.empty(), each->history.ballot, each == &self_);
  });
  plan.news.insert(0, witness->cause);
  accept(plan);
  self_.proposal = std::move(plan);
}

std::vector<int> AttemptAgreement::list_the_vanished() const {
  std::vector<int> vanished;
  for (int launcher = 0; launcher < launchers(); ++launcher) {
    const int line = best_line(launcher);
    if (!is_present(line) && status_of(line).phase != LauncherPhase::left)
      vanished.push_back(launcher);
  }
  return vanished;
}

void AttemptAgreement::give_up_waiting(const std::string& obstacle) {
  const auto were_in_run = std::ranges::count_if(list_the_vanished(), [&](int launcher) {
    return self_.run != 0 && status_of(best_line(launcher)).run == self_.run;
  });
  self_.is_in_doubt = were_in_run >= rules_.places;
  give_up(describe_wait(obstacle, rules_.patience) +
          (self_.is_in_doubt ? "; the others may have finished the job without this one" : ""));
}

/// Whether those that have only fallen silent have the votes to replace this launcher by a twin.
bool AttemptAgreement::may_the_unheard_go_on() const {
  CastVotes votes;
  for (const Peer& peer : peers_) {
    if (is_silent(peer) && !peer.is_gone && !is_final(peer.status->phase))
      votes.emplace(peer.status->launcher, peer.status->vote_in(self_.run));
  }
  // Its own vote may have gone to a twin that it has never heard.
  if (!is_on(self_.roll, self_.launcher, self_.vote.id)) votes.emplace(self_.launcher, kAnyVote);
  return self_.run != 0 && missing_votes(self_.roll, votes).empty();
}

void AttemptAgreement::give_up_after_loss(const std::string& loss) {
  const std::vector<int> vanished = list_the_vanished();
  // A launcher that hears nobody may itself have been replaced.
  const bool may_be_replaced =
      std::ssize(vanished) >= std::min(rules_.places, launchers() - 1) || may_the_unheard_go_on();
  if (vanished.empty() || !may_be_replaced) return give_up(loss);
  self_.is_in_doubt = true;
  give_up(name_all("launcher", vanished) +
          " are gone with the checkpoint, and may have finished the job without this one");
}

void AttemptAgreement::give_up(std::string obstacle) {
  const auto replaced =
      std::ranges::find_if(peers_, [](const Peer& peer) { return peer.outsider.has_value(); });
  if (replaced != peers_.end()) obstacle += "; " + describe_outsider(*replaced->outsider, run_id_);
  end(LauncherPhase::left, self_.cause.empty()
                               ? obstacle
                               : fmt::format("{}; cannot restart: {}", self_.cause, obstacle));
}

void AttemptAgreement::await_members() {
  bool is_agreed = true;
  bool is_refused = awake_ - phase_since_ >= rules_.silence + kCallingAgain || self_.interrupted;
  const auto await = [&](const Member& each) {
    is_agreed = false;
    is_refused |=
        is_gone(each) || is_silent(peers_[line_of(each)]) || status_of(each).ballot > each.ballot;
  };
  for (const Member& member : plan_.members) {
    const Status& status = status_of(member);
    if (status.tag != plan_.tag ||
        (status.phase == LauncherPhase::idle && status.history.tag != plan_.tag)) {
      await(member);
    }
  }
  for (const Member& lender : plan_.lenders) {
    if (status_of(lender).tag != plan_.tag) await(lender);
  }
  if (is_agreed) {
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
  self_.history = {plan.ballot, plan.tag,   plan.restarts, place_in(plan, self_.launcher),
                   plan.base,   plan.faults};
  have_ranks_started_ = false;
  join_run(plan.run, plan.roll);
  self_.newest_ballot = std::max(self_.newest_ballot, plan.ballot);
  note_input(plan.input);
  self_.caught_up = has_news_ = true;
  if (self_.cause.empty()) self_.cause = "the attempt could not be started on every node";
  for (const Member& each : plan.members) {
    if (!peers_[line_of(each)].is_gone) holders_[each.incarnation] = plan.ballot;
  }
  last_members_ = std::move(plan.members);
}

}  // namespace landfall
