#include "launcher/restart/attempt_agreement.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/format.hpp"
#include "base/hash.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

/// A longer gap between two advances is this launcher's own pause.
constexpr Duration kLongestGap = 500ms;
constexpr Duration kBusyTick = 250ms;
constexpr Duration kIdleTick = 20ms;
/// Each member of a plan leaves the one before it this long to propose it.
constexpr Duration kTurn = 300ms;
/// Time for a launcher that is alive to be heard as it now is.
constexpr Duration kSettling = 3s;

std::string describe_wait(const std::string& what, Duration wait) {
  return fmt::format("{} within {} (--startup-timeout)", what, format_duration(wait));
}

int place_in(const AttemptPlan& plan, int launcher) {
  const auto found = std::ranges::find(plan.members, launcher, &Member::launcher);
  return found == plan.members.end() ? -1 : static_cast<int>(found - plan.members.begin());
}

}  // namespace

AttemptAgreement::AttemptAgreement(const AttemptRules& rules, int launcher,
                                   std::uint64_t incarnation, Time now)
    : rules_(rules), peers_(rules.places + rules.spares), last_advance_(now) {
  self_.launcher = launcher;
  self_.incarnation = incarnation;
}

bool AttemptAgreement::is_present(int launcher) const {
  const Peer& peer = peers_[launcher];
  return launcher == self_.launcher ||
         (peer.status && !peer.is_gone && !is_final(peer.status->phase) &&
          awake_ - peer.heard_at < rules_.silence);
}

const Status& AttemptAgreement::status_of(int launcher) const {
  static const Status kUnknown;
  if (launcher == self_.launcher) return self_;
  const std::optional<Status>& status = peers_[launcher].status;
  return status ? *status : kUnknown;
}

bool AttemptAgreement::may_restart() const {
  return self_.history.restarts < rules_.max_restarts && !self_.interrupted && !job_has_failed_;
}

void AttemptAgreement::receive(Status status) {
  if (status.launcher == self_.launcher || is_final(self_.phase)) return;
  if (status.run != 0 && self_.run != 0 && status.run != self_.run) return;
  Peer& peer = peers_[status.launcher];
  const bool knew_it = peer.status && peer.status->incarnation == status.incarnation &&
                       !is_final(peer.status->phase);
  if (self_.run == 0 && status.phase == LauncherPhase::running) self_.run = status.run;
  if (status.caught_up && !is_final(status.phase) && self_.heard_of_run == 0) {
    self_.heard_of_run = status.run;
    has_news_ = true;
  }
  if (status.run == self_.run) note_input(status.input);
  peer.is_done |= status.phase == LauncherPhase::done && status.history.tag == plan_.tag;
  peer.heard_at = awake_;
  peer.is_gone = false;
  heed_ending(peer.status.emplace(std::move(status)), knew_it);
}

void AttemptAgreement::heed_ending(const Status& peer, bool knew_it) {
  // A launcher that has not seen the job run may belong to the next one.
  const bool is_ours = self_.run != 0 && peer.run == self_.run;
  if (is_ours && peer.interrupted && !self_.interrupted) {
    self_.interrupted = has_news_ = true;
    if (self_.phase == LauncherPhase::idle) self_.cause = peer.cause;
  }
  const bool job_is_over =
      peer.phase == LauncherPhase::succeeded || peer.phase == LauncherPhase::failed;
  if (job_is_over && peer.run == self_.heard_of_run) self_.heard_of_run = 0;
  const bool has_ranks =
      self_.phase == LauncherPhase::running || self_.phase == LauncherPhase::ending;
  if (peer.phase == LauncherPhase::succeeded && is_ours) {
    end(LauncherPhase::succeeded, "");
  } else if (peer.phase == LauncherPhase::failed && (is_ours || knew_it)) {
    job_has_failed_ = true;
    has_ranks ? note_failure(peer.cause) : end(LauncherPhase::failed, peer.cause);
  } else if (peer.phase == LauncherPhase::left && knew_it && self_.phase == LauncherPhase::idle) {
    others_obstacle_ = peer.cause;
  }
}

void AttemptAgreement::note_gone(int launcher) { peers_[launcher].is_gone = true; }

void AttemptAgreement::note_interrupt(const std::string& cause) {
  if (is_final(self_.phase)) return;
  const bool is_spare =
      self_.phase == LauncherPhase::idle && std::ranges::any_of(peers_, [&](const Peer& peer) {
        return peer.status && is_present(peer.status->launcher) &&
               peer.status->phase == LauncherPhase::running &&
               peer.status->history.tag != self_.history.tag;
      });
  if (is_spare) return end(LauncherPhase::left, "");
  self_.interrupted = has_news_ = true;
  if (self_.phase != LauncherPhase::running && self_.phase != LauncherPhase::ending)
    end(LauncherPhase::failed, cause);
}

void AttemptAgreement::note_shutdown() {
  is_shutting_down_ = true;
  if (self_.phase == LauncherPhase::accepted) end(LauncherPhase::left, "");
}

void AttemptAgreement::note_input(const InputDigest& input) {
  if (input.bytes <= self_.input.bytes) return;
  // The first bytes must be known at once. Later ones can wait for a heartbeat.
  has_news_ |= self_.input.bytes == 0;
  self_.input = input;
}

void AttemptAgreement::note_failure(const std::string& cause) {
  if (self_.phase != LauncherPhase::running) return;
  self_.cause = cause;
  enter(LauncherPhase::ending);
}

void AttemptAgreement::note_reaped(Reaping reaping) {
  if (is_final(self_.phase)) return;
  if (!reaping.cause.empty()) self_.cause = reaping.cause;
  History& history = self_.history;
  if (reaping.stored.exists()) history.stored = reaping.stored;
  history.ranks_have_left = reaping.ranks_have_left;
  history.has_bad_exit = reaping.has_bad_exit;
  if (reaping.blamed_place >= 0) {
    history.blamed_launcher = plan_.members.at(reaping.blamed_place).launcher;
  }
  self_.holdings = std::move(reaping.holdings);
  enter(self_.phase == LauncherPhase::running ? LauncherPhase::done : LauncherPhase::idle);
}

void AttemptAgreement::enter(LauncherPhase phase) {
  if (self_.phase != LauncherPhase::accepted && phase == LauncherPhase::idle)
    waiting_since_ = awake_;
  self_.phase = phase;
  self_.proposal.reset();
  phase_since_ = awake_;
  forget_prospects();
  engines_watch_ = false;
  has_news_ = true;
}

void AttemptAgreement::forget_prospects() {
  plannable_since_.reset();
  lost_since_.reset();
}

void AttemptAgreement::end(LauncherPhase phase, const std::string& cause) {
  self_.cause = cause;
  enter(phase);
}

void AttemptAgreement::advance(Time now) {
  awake_ += std::min(now - std::exchange(last_advance_, now), kLongestGap);
  list_the_unheard();
  LauncherPhase before{};
  do {
    before = self_.phase;
    step();
  } while (self_.phase != before && self_.phase != LauncherPhase::idle);
  others_obstacle_.clear();
}

void AttemptAgreement::step() {
  if (self_.phase == LauncherPhase::idle) {
    wait_as_idle();
  } else if (self_.phase == LauncherPhase::accepted) {
    await_members();
  } else if (self_.phase == LauncherPhase::running || self_.phase == LauncherPhase::done) {
    watch_attempt();
  }
}

void AttemptAgreement::list_the_unheard() {
  self_.unheard.clear();
  for (int launcher = 0; launcher < std::ssize(peers_); ++launcher) {
    if (!is_present(launcher)) self_.unheard.push_back(launcher);
  }
}

void AttemptAgreement::wait_as_idle() {
  if (is_shutting_down_) return end(LauncherPhase::left, "");
  catch_up();
  // The job is finished, and a restart would repeat its end.
  if (failed_only_after_leaving()) return end(LauncherPhase::failed, self_.cause);
  if (self_.history.ballot != 0 && self_.history.restarts >= rules_.max_restarts) {
    return end(LauncherPhase::failed, fmt::format("{}; no restart is left (--max-restarts {})",
                                                  self_.cause, rules_.max_restarts));
  }
  std::vector<const Status*> idle;
  bool others_are_busy = false;
  bool job_runs = false;
  bool others_are_ending = false;
  for (int launcher = 0; launcher < std::ssize(peers_); ++launcher) {
    if (!is_present(launcher)) continue;
    const Status& status = status_of(launcher);
    if (status.phase == LauncherPhase::idle) idle.push_back(&status);
    others_are_busy |= status.phase != LauncherPhase::idle;
    job_runs |= status.phase == LauncherPhase::running;
    others_are_ending |= status.phase == LauncherPhase::ending;
  }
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

void AttemptAgreement::catch_up() {
  int running = 0;
  std::uint64_t tag = 0;
  for (int launcher = 0; launcher < std::ssize(peers_); ++launcher) {
    const Status& peer = status_of(launcher);
    // This launcher gave up on a plan, but another heard all its members accept it.
    const auto started = std::ranges::find(abandoned_, peer.history.tag, &AttemptPlan::tag);
    if (started != abandoned_.end()) record_start(*started);
    if (peer.phase != LauncherPhase::running || !is_present(launcher)) continue;
    running = std::exchange(tag, peer.tag) == peer.tag ? running + 1 : 1;
  }
  // All ran it after this launcher started, so a former self was in no later attempt.
  if (running < rules_.places) return;
  self_.cause.clear();
  has_news_ |= !std::exchange(self_.caught_up, true);
}

bool AttemptAgreement::failed_only_after_leaving() const {
  bool has_bad_exit = false;
  for (const Member& member : last_members_) {
    const History& history = status_of(member.launcher).history;
    if (history.tag != self_.history.tag || !history.ranks_have_left) return false;
    has_bad_exit |= history.has_bad_exit;
  }
  return has_bad_exit;
}

bool AttemptAgreement::accept_a_proposal() {
  for (int launcher = 0; launcher < std::ssize(peers_); ++launcher) {
    const std::optional<AttemptPlan>& plan = status_of(launcher).proposal;
    const int place = plan && is_present(launcher) ? place_in(*plan, self_.launcher) : -1;
    if (!plan || place < 0) continue;
    const Member& seen = plan->members[place];
    if (seen.incarnation != self_.incarnation || seen.ballot != self_.ballot) continue;
    if (plan->restarts == 0 && self_.heard_of_run != 0) continue;
    accept(*plan);
    return true;
  }
  return false;
}

void AttemptAgreement::accept(const AttemptPlan& plan) {
  plan_ = plan;
  self_.ballot = plan.ballot;
  self_.tag = plan.tag;
  for (Peer& peer : peers_) peer.is_done = false;
  enter(LauncherPhase::accepted);
}

void AttemptAgreement::try_to_plan(const std::vector<const Status*>& idle, bool others_are_busy) {
  Prospect prospect = plan_attempt(idle, rules_.places, rules_.spares, last_members_);
  if (!prospect.is_loss || others_are_busy) {
    lost_since_.reset();
  } else if (!lost_since_) {
    lost_since_ = awake_;
  }
  if (!prospect.plan) return wait_or_give_up(prospect, others_are_busy);
  if (awake_ - waiting_since_ >= rules_.patience + 4 * kSettling) {
    return give_up(describe_wait("the launchers did not agree", rules_.patience));
  }

  AttemptPlan& plan = *prospect.plan;
  if (!plannable_since_) plannable_since_ = awake_;
  // Those about to be idle are better members than spares. And a spare that has not called before
  // the rendezvous host is lost would never be found.
  const bool waits = others_are_busy || (plan.restarts == 0 && !self_.unheard.empty());
  // Members of the last attempt go first, since they know whom the plan replaces.
  const auto seniority = [&](int launcher) {
    return std::pair(status_of(launcher).history.ballot, -launcher);
  };
  const auto turn = std::ranges::count_if(plan.members, [&](const Member& member) {
    return seniority(member.launcher) > seniority(self_.launcher);
  });
  const Duration hold = (waits ? kSettling : 0s) + turn * kTurn;
  if (place_in(plan, self_.launcher) >= 0 && awake_ >= *plannable_since_ + hold) {
    propose(std::move(plan), idle);
  }
}

void AttemptAgreement::wait_or_give_up(const Prospect& prospect, bool others_are_busy) {
  plannable_since_.reset();
  // Its own reason would now name the launcher that has just left, too.
  if (!others_are_busy && !others_obstacle_.empty())
    return end(LauncherPhase::left, others_obstacle_);
  if (awake_ - waiting_since_ >= rules_.patience) {
    return give_up(prospect.is_loss ? prospect.obstacle
                                    : describe_wait(prospect.obstacle, rules_.patience));
  }
  if (!lost_since_) return;
  // A loss is certain once every launcher is gone, or has been heard well after it first showed.
  for (int launcher = 0; launcher < std::ssize(peers_); ++launcher) {
    const Peer& peer = peers_[launcher];
    if (launcher == self_.launcher || peer.is_gone) continue;
    if (!is_present(launcher) || peer.heard_at < *lost_since_ + kSettling) return;
  }
  give_up(prospect.obstacle);
}

void AttemptAgreement::propose(AttemptPlan plan, const std::vector<const Status*>& idle) {
  plan.tag = hash_of(self_.incarnation, plan.ballot);
  plan.run = std::ranges::max(idle, {}, &Status::run)->run;
  if (plan.run == 0) plan.run = plan.tag;
  const Status* witness = std::ranges::max(idle, {}, [&](const Status* each) {
    return std::tuple(!each->cause.empty(), each->history.ballot, each == &self_);
  });
  plan.news.insert(0, witness->cause);
  accept(plan);
  self_.proposal = std::move(plan);
}

void AttemptAgreement::give_up(const std::string& obstacle) {
  end(LauncherPhase::left, self_.cause.empty()
                               ? obstacle
                               : fmt::format("{}; cannot restart: {}", self_.cause, obstacle));
}

void AttemptAgreement::await_members() {
  int agreed = 0;
  bool is_refused = awake_ - phase_since_ >= rules_.silence || self_.interrupted;
  for (const Member& member : plan_.members) {
    const Status& status = status_of(member.launcher);
    if (status.tag == plan_.tag &&
        (status.phase != LauncherPhase::idle || status.history.tag == plan_.tag)) {
      ++agreed;
    } else {
      is_refused |= !is_present(member.launcher) || status.ballot > member.ballot ||
                    status.incarnation != member.incarnation;
    }
  }
  if (agreed == rules_.places) {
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
  self_.run = plan.run;
  note_input(plan.input);
  self_.caught_up = has_news_ = true;
  if (self_.cause.empty()) self_.cause = "the attempt could not be started on every node";
  last_members_ = std::move(plan.members);
}

void AttemptAgreement::watch_attempt() {
  peers_[self_.launcher].is_done = self_.phase == LauncherPhase::done;
  int done = 0;
  for (int place = 0; place < rules_.places; ++place) {
    if (peers_[plan_.members[place].launcher].is_done) {
      ++done;
    } else if (const auto trouble = trouble_with(place)) {
      self_.cause = *trouble;
      return enter(self_.phase == LauncherPhase::done ? LauncherPhase::idle
                                                      : LauncherPhase::ending);
    }
  }
  if (done == rules_.places) end(LauncherPhase::succeeded, "");
}

std::optional<std::string> AttemptAgreement::trouble_with(int place) const {
  const Member& member = plan_.members[place];
  const Status& status = status_of(member.launcher);
  const bool is_in = status.tag == plan_.tag && (status.phase == LauncherPhase::accepted ||
                                                 status.phase == LauncherPhase::running);
  if (!is_in && status.history.tag == plan_.tag && !status.cause.empty()) return status.cause;
  if (peers_[member.launcher].is_gone || status.incarnation != member.incarnation) {
    return fmt::format("the launcher of node {} is gone", place);
  }
  if (!is_in) return fmt::format("node {} has dropped out of the attempt", place);
  if (is_present(member.launcher) || engines_watch_) return std::nullopt;
  return fmt::format("the launcher of node {} was silent for {}", place,
                     format_duration(rules_.silence));
}

/// Every launcher hears every other, so a large job beats more slowly.
Duration AttemptAgreement::heartbeat_period() const {
  const Duration steady = std::clamp<Duration>(std::ssize(peers_) * 16ms, 250ms, 1s);
  // A plan may be waiting for the news that two launchers now hear each other.
  const bool is_awaited = self_.phase == LauncherPhase::idle && self_.unheard != announced_unheard_;
  return is_awaited ? std::min<Duration>(steady, std::ssize(peers_) * 4ms) : steady;
}

Time AttemptAgreement::deadline() const {
  const bool is_planning = self_.phase == LauncherPhase::idle && plannable_since_;
  const Duration to_heartbeat = announced_at_ + heartbeat_period() - awake_;
  if (self_.phase == LauncherPhase::idle && awake_ == phase_since_) return last_advance_ + 1ms;
  return last_advance_ + std::min(to_heartbeat, is_planning ? kIdleTick : kBusyTick);
}

const Status* AttemptAgreement::take_announcement() {
  if (!std::exchange(has_news_, false) && awake_ < announced_at_ + heartbeat_period())
    return nullptr;
  announced_at_ = awake_;
  announced_unheard_ = self_.unheard;
  return &self_;
}

}  // namespace landfall
