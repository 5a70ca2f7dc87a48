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
/// The last words of a launcher may come this long after another has told of its end.
constexpr Duration kStraggling = 1s;
/// Time for a launcher that is alive to be heard as it now is.
constexpr Duration kSettling = 3s;
/// A shorter cut can reach the silence limit, with a heartbeat's period and the new call after it.
constexpr Duration kCallingAgain = 2s;

std::string describe_wait(const std::string& what, Duration wait) {
  return fmt::format("{} within {} (--startup-timeout)", what, format_duration(wait));
}

bool has_outcome(LauncherPhase phase) {
  return phase == LauncherPhase::succeeded || phase == LauncherPhase::failed;
}

int place_in(const AttemptPlan& plan, int launcher) {
  const auto found = std::ranges::find(plan.members, launcher, &Member::launcher);
  return found == plan.members.end() ? -1 : static_cast<int>(found - plan.members.begin());
}

}  // namespace

AttemptAgreement::AttemptAgreement(const AttemptRules& rules, int launcher,
                                   std::uint64_t incarnation, RunId run_id, Time now)
    : rules_(rules),
      run_id_(std::move(run_id)),
      peers_(rules.places + rules.spares),
      last_advance_(now) {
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

bool AttemptAgreement::is_gone(const Member& member) const {
  const Status& status = status_of(member.launcher);
  return peers_[member.launcher].is_gone || is_final(status.phase) ||
         status.incarnation != member.incarnation;
}

bool AttemptAgreement::is_silent(const Peer& peer) const {
  return peer.status && awake_ - peer.heard_at >= rules_.silence + kCallingAgain;
}

bool AttemptAgreement::is_over() const {
  const bool has_failed = self_.phase == LauncherPhase::failed && self_.run != 0;
  if (self_.phase != LauncherPhase::succeeded && !has_failed) return is_final(self_.phase);
  if (self_.is_leaving || self_.history.ballot < newest_ballot_ ||
      awake_ - phase_since_ >= rules_.patience) {
    return true;
  }
  // A spare that misses the end would hold up the next run. One that is long silent may be dead.
  const auto may_be_told = [&](const Peer& peer) {
    return peer.status && peer.status->run == self_.run && !is_final(peer.status->phase) &&
           !peer.is_gone && !is_silent(peer);
  };
  // Members learn of a failure by themselves, and may take their whole grace.
  if (has_failed) {
    return std::ranges::none_of(peers_, [&](const Peer& peer) {
      return may_be_told(peer) && peer.status->phase == LauncherPhase::idle;
    });
  }
  return std::ranges::all_of(last_members_, [&](const Member& each) { return is_gone(each); }) &&
         std::ranges::none_of(peers_, may_be_told);
}

Badge::Stage AttemptAgreement::stage() const {
  if (self_.run == 0) return Badge::Stage::forming;
  return self_.phase < LauncherPhase::done && may_restart() ? Badge::Stage::open
                                                            : Badge::Stage::closed;
}

void AttemptAgreement::receive(Status status) {
  if (status.launcher == self_.launcher || turn_away(status)) return;
  Peer& peer = peers_[status.launcher];
  const bool knew_it = peer.status && peer.status->incarnation == status.incarnation &&
                       !is_final(peer.status->phase);
  // It has run its first attempt since the two met, so it is not left over from an earlier run.
  if (self_.run == 0 && knew_it && peer.status->run == 0 && status.history.ballot != 0) {
    join_run(status.run);
  }
  peer.heard_at = awake_;
  peer.is_gone = false;
  peer.outsider.reset();
  const Status& news = peer.status.emplace(std::move(status));
  if (is_final(self_.phase)) return;
  remember_run(news);
  note_fate(news);
  if (news.run == self_.run) {
    self_.input = std::max(self_.input, news.input);
    newest_ballot_ = std::max(newest_ballot_, news.history.ballot);
  }
  heed_ending(news, knew_it);
}

/// Returns whether the sender is in another run with the same id.
bool AttemptAgreement::turn_away(const Status& status) {
  if (status.run == 0 || (self_.run != 0 ? status.run == self_.run : status.run != ended_run_))
    return false;
  Peer& peer = peers_[status.launcher];
  peer.is_gone = true;
  if (self_.run != 0) return true;
  peer.status.reset();
  // To give up would put a loop of runs on this machine ahead of those on the others.
  waiting_since_ = awake_;
  return true;
}

void AttemptAgreement::note_outsider(const Badge& outsider) {
  if (outsider.launcher >= std::ssize(peers_)) return;
  peers_[outsider.launcher].outsider = outsider;
  peers_[outsider.launcher].outsider_heard_at = awake_;
  if (self_.run == 0 && outsider.has_begun()) waiting_since_ = awake_;
}

/// The launcher of another run that is heard in place of that one, or null.
const Badge* AttemptAgreement::outsider_at(int launcher) const {
  const Peer& peer = peers_[launcher];
  const bool is_heard = peer.outsider && awake_ - peer.outsider_heard_at < rules_.silence;
  return is_heard && !is_present(launcher) ? &*peer.outsider : nullptr;
}

/// A launcher that has gone on to a later run, so that this one can never begin, or null. A run
/// that is under way may still need this launcher, so its members get time to be heard.
const Badge* AttemptAgreement::overtaker() const {
  if (self_.run != 0) return nullptr;
  const Badge* found = nullptr;
  bool hears_all = true;
  for (int launcher = 0; launcher < std::ssize(peers_); ++launcher) {
    const Status& status = status_of(launcher);
    if (is_present(launcher) && (status.run != 0 || status.phase != LauncherPhase::idle))
      return nullptr;
    const Badge* outsider = outsider_at(launcher);
    if (outsider != nullptr && outsider->has_overtaken(run_id_)) found = outsider;
    hears_all &= is_present(launcher) || outsider != nullptr;
  }
  return hears_all || awake_ >= kSettling ? found : nullptr;
}

/// Whether a whole job's launchers have given way to another run, which may be waiting for this
/// machine. Too few are left for an attempt.
bool AttemptAgreement::is_left_over() const {
  const auto has_given_way = [](const Peer& peer) { return peer.is_gone && peer.outsider; };
  return self_.run != 0 && std::ranges::count_if(peers_, has_given_way) >= rules_.places;
}

void AttemptAgreement::join_run(std::uint64_t run) {
  has_news_ |= std::exchange(self_.run, run) != run;
}

void AttemptAgreement::remember_run(const Status& peer) {
  if (has_outcome(peer.phase)) {
    if (peer.run == self_.heard_of_run) self_.heard_of_run = 0;
    if (self_.run == 0 && peer.run != 0) ended_run_ = peer.run;
    return;
  }
  // A spare's error would not do: the job could then begin afresh with none on any of its nodes.
  if (peer.phase == LauncherPhase::left && !peer.cause.empty() && peer.run != 0 &&
      peer.launcher < rules_.places) {
    given_up_run_ = peer.run;
  }
  if (peer.phase == LauncherPhase::running && peer.run == given_up_run_) given_up_run_ = 0;
  // These keep no job going, and this launcher may be early for the next one.
  if (peer.phase == LauncherPhase::left || peer.phase == LauncherPhase::done || peer.is_leaving)
    return;
  if (peer.caught_up && self_.heard_of_run == 0) {
    self_.heard_of_run = peer.run;
    has_news_ = true;
  }
}

/// Others may go on without a launcher that gives up, so the run is over only once none is in it.
void AttemptAgreement::forget_given_up_run() {
  if (given_up_run_ == 0 || given_up_run_ != self_.heard_of_run) return;
  for (int launcher = 0; launcher < std::ssize(peers_); ++launcher) {
    if (!is_present(launcher) || status_of(launcher).run != 0) return;
  }
  self_.heard_of_run = 0;
  has_news_ = true;
}

void AttemptAgreement::note_fate(const Status& status) {
  const int place = place_in(plan_, status.launcher);
  if (place < 0 || status.incarnation != plan_.members[place].incarnation ||
      status.ballot <= plan_.members[place].ballot) {
    return;
  }
  Fate& fate = peers_[status.launcher].fate;
  const bool is_in = status.tag == plan_.tag && status.phase != LauncherPhase::idle;
  const bool has_ended = status.phase == LauncherPhase::done || is_final(status.phase);
  if (is_in && (!has_ended || fate != Fate::unknown)) return;
  if (!is_in || status.history.tag != plan_.tag) {
    fate = Fate::broken;
  } else if (status.history.has_succeeded) {
    fate = Fate::succeeded;
  } else {
    fate = status.history.ranks_have_left ? Fate::failed_after_leaving : Fate::broken;
  }
}

void AttemptAgreement::heed_ending(const Status& peer, bool knew_it) {
  // A launcher that has not seen the job run may belong to the next one.
  const bool is_our_run = peer.run == self_.run ? self_.run != 0 || knew_it
                                                : peer.tag != 0 && peer.tag == self_.history.tag;
  if (!is_our_run) return;
  if (peer.phase == LauncherPhase::left && knew_it && self_.phase == LauncherPhase::idle &&
      !peer.cause.empty()) {
    quitter_ = Quitter{peer.cause, peer.is_in_doubt, awake_};
  }
  // One that has been replaced speaks only of an attempt that is past.
  if (peer.ballot < newest_ballot_) return;
  if (self_.run != 0 && peer.interrupted && !self_.interrupted) {
    self_.interrupted = has_news_ = true;
    if (self_.phase == LauncherPhase::idle) self_.cause = peer.cause;
  }
  if (!has_outcome(peer.phase)) return;
  job_has_failed_ = peer.phase == LauncherPhase::failed;
  if (job_has_failed_ &&
      (self_.phase == LauncherPhase::running || self_.phase == LauncherPhase::ending)) {
    return note_failure(peer.cause);
  }
  self_.ballot = std::max(self_.ballot, peer.ballot);
  end(peer.phase, peer.cause);
}

void AttemptAgreement::note_gone(int launcher) { peers_[launcher].is_gone = true; }

void AttemptAgreement::note_interrupt(const std::string& cause) {
  if (is_final(self_.phase)) return note_shutdown();
  const bool has_ranks =
      self_.phase == LauncherPhase::running || self_.phase == LauncherPhase::ending;
  const bool has_returned = self_.heard_of_run != 0 && self_.phase == LauncherPhase::idle;
  const bool is_spare = self_.history.ballot != 0 ? self_.history.ballot < newest_ballot_
                                                  : self_.launcher >= rules_.places || has_returned;
  if (is_spare && !has_ranks) return end(LauncherPhase::left, "");
  self_.interrupted = has_news_ = true;
  if (!has_ranks) end(LauncherPhase::failed, cause);
}

void AttemptAgreement::note_shutdown() {
  self_.is_leaving = has_news_ = true;
  if (self_.phase == LauncherPhase::accepted) end(LauncherPhase::left, "");
}

void AttemptAgreement::note_input(const InputDigest& input) {
  if (input <= self_.input) return;
  // The next checkpoint may depend on these bytes, so they cannot wait for a heartbeat.
  self_.input = input;
  has_news_ = true;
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
  history.has_succeeded = self_.phase == LauncherPhase::running;
  if (reaping.blamed_place >= 0) {
    history.blamed_launcher = plan_.members.at(reaping.blamed_place).launcher;
  }
  if (reaping.short_place >= 0)
    history.short_launcher = plan_.members.at(reaping.short_place).launcher;
  self_.holdings = std::move(reaping.holdings);
  enter(history.has_succeeded || history.ranks_have_left ? LauncherPhase::done
                                                         : LauncherPhase::idle);
  note_fate(self_);
}

void AttemptAgreement::enter(LauncherPhase phase) {
  if (self_.phase != LauncherPhase::accepted && phase != LauncherPhase::accepted)
    waiting_since_ = awake_;
  self_.phase = phase;
  self_.proposal.reset();
  phase_since_ = awake_;
  forget_prospects();
  progress_ = RankProgress::forming;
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
  if (awaits_silence_limit()) waiting_since_ = awake_;
  LauncherPhase before{};
  do {
    before = self_.phase;
    step();
  } while (self_.phase != before && self_.phase != LauncherPhase::idle);
  if (quitter_ && !may_yet_follow_quitter()) quitter_.reset();
}

/// A launcher that has stopped cannot be replaced before then, so that time is not for giving up.
bool AttemptAgreement::awaits_silence_limit() const {
  if (self_.run == 0 || self_.phase > LauncherPhase::accepted) return false;
  for (int launcher = 0; launcher < std::ssize(peers_); ++launcher) {
    if (launcher != self_.launcher && is_present(launcher) &&
        awake_ - peers_[launcher].heard_at >= kSettling) {
      return true;
    }
  }
  return false;
}

/// Those that seem busy may be the dead whom it gave up on, unless one has been heard since.
bool AttemptAgreement::may_yet_follow_quitter() const {
  std::optional<Duration> last_heard;
  for (int launcher = 0; launcher < std::ssize(peers_); ++launcher) {
    if (is_present(launcher) && status_of(launcher).phase != LauncherPhase::idle)
      last_heard = std::max(last_heard.value_or(0s), peers_[launcher].heard_at);
  }
  return self_.phase == LauncherPhase::idle && last_heard &&
         *last_heard < quitter_->heard_at + kStraggling;
}

void AttemptAgreement::step() {
  if (self_.phase == LauncherPhase::idle) {
    wait_as_idle();
  } else if (self_.phase == LauncherPhase::accepted) {
    await_members();
  } else if (self_.phase == LauncherPhase::running) {
    watch_attempt();
  } else if (self_.phase == LauncherPhase::done) {
    await_outcome();
  }
}

void AttemptAgreement::list_the_unheard() {
  self_.unheard.clear();
  for (int launcher = 0; launcher < std::ssize(peers_); ++launcher) {
    if (!is_present(launcher)) self_.unheard.push_back(launcher);
  }
}

void AttemptAgreement::wait_as_idle() {
  if (self_.is_leaving) return end(LauncherPhase::left, "");
  if (const Badge* later = overtaker())
    return end(LauncherPhase::left, describe_outsider(*later, run_id_));
  catch_up();
  forget_given_up_run();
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
    job_runs |= status.phase == LauncherPhase::running || status.phase == LauncherPhase::done;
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
  const Status* member = nullptr;
  for (int launcher = 0; launcher < std::ssize(peers_); ++launcher) {
    const Status& peer = status_of(launcher);
    // This launcher gave up on a plan, but another heard all its members accept it.
    const auto started = std::ranges::find(abandoned_, peer.history.tag, &AttemptPlan::tag);
    if (started != abandoned_.end()) record_start(*started);
    const bool is_well = peer.phase == LauncherPhase::running ||
                         (peer.phase == LauncherPhase::done && peer.history.has_succeeded);
    if (!is_well || !is_present(launcher)) continue;
    running = member != nullptr && member->tag == peer.tag ? running + 1 : 1;
    member = &peer;
  }
  // All ran it after this launcher started, so a former self was in no later attempt.
  if (running < rules_.places) return;
  if (member != nullptr) join_run(member->run);
  self_.cause.clear();
  has_news_ |= !std::exchange(self_.caught_up, true);
}

bool AttemptAgreement::accept_a_proposal() {
  for (int launcher = 0; launcher < std::ssize(peers_); ++launcher) {
    const std::optional<AttemptPlan>& plan = status_of(launcher).proposal;
    const int place = plan && is_present(launcher) ? place_in(*plan, self_.launcher) : -1;
    if (!plan || place < 0) continue;
    const Member& seen = plan->members[place];
    if (seen.incarnation != self_.incarnation || seen.ballot != self_.ballot) continue;
    if (plan->restarts == 0 && self_.heard_of_run != 0) continue;
    if (plan->run == ended_run_ || (self_.run != 0 && plan->run != self_.run)) continue;
    accept(*plan);
    return true;
  }
  return false;
}

void AttemptAgreement::accept(const AttemptPlan& plan) {
  plan_ = plan;
  self_.ballot = plan.ballot;
  self_.tag = plan.tag;
  for (Peer& peer : peers_) peer.fate = Fate::unknown;
  enter(LauncherPhase::accepted);
}

void AttemptAgreement::try_to_plan(const std::vector<const Status*>& idle, bool others_are_busy) {
  Prospect prospect = plan_attempt(idle, rules_.places, rules_.spares, last_members_);
  const bool is_first = prospect.plan && prospect.plan->restarts == 0;
  if (is_first && !unmet_spares().empty()) {
    prospect = {std::nullopt, name_all("spare launcher", unmet_spares()) + " did not join"};
  }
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
  // Those about to be idle are better members than spares. And a spare should have met the others
  // before they begin, to know that the run is its own.
  const bool waits =
      others_are_busy || (is_first && std::ranges::any_of(idle, [](const Status* each) {
                            return !each->unheard.empty();
                          }));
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

/// Any of them may be all that is left of a job under way, which must not begin again.
std::vector<int> AttemptAgreement::unmet_spares() const {
  std::vector<int> unmet;
  for (int launcher = rules_.places; launcher < std::ssize(peers_); ++launcher) {
    const Status& status = status_of(launcher);
    if (status.incarnation == 0 || status.run != 0) unmet.push_back(launcher);
  }
  return unmet;
}

void AttemptAgreement::wait_or_give_up(const Prospect& prospect, bool others_are_busy) {
  plannable_since_.reset();
  // Its own reason would now name the launcher that has just left, too.
  if (!others_are_busy && quitter_) {
    self_.is_in_doubt = quitter_->is_in_doubt;
    return end(LauncherPhase::left, quitter_->cause);
  }
  if (is_left_over()) {
    self_.is_in_doubt = true;
    return give_up("the others may have finished the job without this one");
  }
  if (awake_ - waiting_since_ >= rules_.patience) {
    return prospect.is_loss ? give_up_after_loss(prospect.obstacle)
                            : give_up_waiting(prospect.obstacle);
  }
  if (!lost_since_) return;
  // A loss is certain once every launcher is gone, or has been heard well after it first showed.
  for (int launcher = 0; launcher < std::ssize(peers_); ++launcher) {
    const Peer& peer = peers_[launcher];
    if (launcher == self_.launcher || peer.is_gone) continue;
    if (!is_present(launcher) || peer.heard_at < *lost_since_ + kSettling) return;
  }
  give_up_after_loss(prospect.obstacle);
}

void AttemptAgreement::propose(AttemptPlan plan, const std::vector<const Status*>& idle) {
  plan.tag = hash_of(self_.incarnation, plan.ballot);
  const Status* veteran = std::ranges::max(idle, {}, &Status::run);
  plan.run = veteran->run != 0 ? veteran->run : plan.tag;
  const Status* witness = std::ranges::max(idle, {}, [&](const Status* each) {
    return std::tuple(!each->cause.empty(), each->history.ballot, each == &self_);
  });
  plan.news.insert(0, witness->cause);
  accept(plan);
  self_.proposal = std::move(plan);
}

std::vector<int> AttemptAgreement::list_the_vanished() const {
  std::vector<int> vanished = self_.unheard;
  std::erase_if(vanished,
                [&](int launcher) { return status_of(launcher).phase == LauncherPhase::left; });
  return vanished;
}

void AttemptAgreement::give_up_waiting(const std::string& obstacle) {
  const auto were_in_run = std::ranges::count_if(list_the_vanished(), [&](int launcher) {
    return self_.run != 0 && status_of(launcher).run == self_.run;
  });
  self_.is_in_doubt = were_in_run >= rules_.places;
  give_up(describe_wait(obstacle, rules_.patience) +
          (self_.is_in_doubt ? "; the others may have finished the job without this one" : ""));
}

void AttemptAgreement::give_up_after_loss(const std::string& loss) {
  const std::vector<int> vanished = list_the_vanished();
  if (std::ssize(vanished) < rules_.places) return give_up(loss);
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
  int agreed = 0;
  bool is_refused = awake_ - phase_since_ >= rules_.silence + kCallingAgain || self_.interrupted;
  for (const Member& member : plan_.members) {
    const Status& status = status_of(member.launcher);
    if (status.tag == plan_.tag &&
        (status.phase != LauncherPhase::idle || status.history.tag == plan_.tag)) {
      ++agreed;
    } else {
      is_refused |=
          is_gone(member) || is_silent(peers_[member.launcher]) || status.ballot > member.ballot;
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
  join_run(plan.run);
  newest_ballot_ = std::max(newest_ballot_, plan.ballot);
  note_input(plan.input);
  self_.caught_up = has_news_ = true;
  if (self_.cause.empty()) self_.cause = "the attempt could not be started on every node";
  last_members_ = std::move(plan.members);
}

void AttemptAgreement::watch_attempt() {
  for (int place = 0; place < rules_.places; ++place) {
    const Member& member = plan_.members[place];
    const Fate fate = peers_[member.launcher].fate;
    if (fate == Fate::succeeded) continue;
    // To end ranks that have left would only spoil the results that they are writing.
    const bool is_missed =
        is_gone(member) ? progress_ != RankProgress::left
                        : progress_ == RankProgress::forming && is_silent(peers_[member.launcher]);
    if (fate != Fate::unknown || is_missed ||
        status_of(member.launcher).phase == LauncherPhase::ending) {
      return note_failure(trouble_with(place));
    }
  }
  if (newest_ballot_ > plan_.ballot) note_failure("the job has gone on without this node");
}

void AttemptAgreement::await_outcome() {
  std::map<Fate, int> first_places;
  bool may_hear = false;
  for (int place = 0; place < rules_.places; ++place) {
    const Member& member = plan_.members[place];
    const Fate fate = peers_[member.launcher].fate;
    first_places.emplace(fate, place);
    if (fate != Fate::unknown || is_gone(member)) continue;
    const bool is_heard = is_present(member.launcher);
    if (is_heard) waiting_since_ = awake_;
    may_hear |= is_heard || (!self_.is_leaving && awake_ - waiting_since_ < rules_.patience);
  }
  const auto cause = [&](Fate fate) {
    return self_.history.has_succeeded ? trouble_with(first_places.at(fate)) : self_.cause;
  };
  if (first_places.contains(Fate::broken)) {
    end(LauncherPhase::idle, cause(Fate::broken));
  } else if (newest_ballot_ > plan_.ballot) {
    enter(LauncherPhase::idle);
  } else if (!self_.history.has_succeeded && !may_restart()) {
    enter(LauncherPhase::failed);
  } else if (!self_.history.has_succeeded && self_.is_leaving) {
    end(LauncherPhase::left, "");
  } else if (may_hear) {
    return;
  } else if (!first_places.contains(Fate::unknown)) {
    first_places.contains(Fate::failed_after_leaving)
        ? end(LauncherPhase::failed, cause(Fate::failed_after_leaving))
        : end(LauncherPhase::succeeded, "");
  } else if (first_places.contains(Fate::failed_after_leaving)) {
    // Not `failed`, which would end a restart that the missing may have had reason to begin.
    end(LauncherPhase::left, cause(Fate::failed_after_leaving));
  } else {
    self_.is_in_doubt = true;
    end(LauncherPhase::left,
        cause(Fate::unknown) + "; the ranks here have finished, so the job is not run again");
  }
}

std::string AttemptAgreement::trouble_with(int place) const {
  const Member& member = plan_.members[place];
  const Status& status = status_of(member.launcher);
  const bool is_in = status.tag == plan_.tag && (status.phase == LauncherPhase::accepted ||
                                                 status.phase == LauncherPhase::running);
  if (!is_in && status.history.tag == plan_.tag && !status.cause.empty()) return status.cause;
  if (peers_[member.launcher].is_gone || status.incarnation != member.incarnation) {
    return fmt::format("the launcher of node {} is gone", place);
  }
  if (!is_in) return fmt::format("node {} has dropped out of the attempt", place);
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
