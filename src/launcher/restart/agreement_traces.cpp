// What outlasts a launcher on its machine: the trace of its run, and the record of its vote.

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/hash.hpp"
#include "launcher/restart/attempt_agreement.hpp"

namespace landfall {
namespace {

constexpr const char* kLostRun =
    "this run has had a checkpoint and does not begin afresh, but no launcher that held it came "
    "back";
/// Well within the usual --startup-timeout, so that a spare can still step in.
constexpr Duration kLongestRecording = std::chrono::seconds(30);

}  // namespace

void AttemptAgreement::note_recorded(const Vote& vote) {
  if (std::exchange(on_disk_, vote) != vote) has_lost_disk_ = false;
  const Vote& recorded = has_lost_disk_ && is_old_record_enough() ? self_.vote : vote;
  if (std::exchange(self_.recorded, recorded) == recorded) return;
  has_news_ = true;
  recorded_at_ = awake_;
}

/// A successor joins the run only once its first plan has started.
const Roll& AttemptAgreement::roll_in_use() const {
  if (self_.run != 0) return *self_.roll;
  return loan_ && loan_->plan.tag == self_.tag ? loan_->plan.roll : plan_.roll;
}

/// Attempts of the same members under the same roll are as good as one: a successor's vote counts
/// only beside one of them, and each knows of all those attempts.
bool AttemptAgreement::is_old_record_enough() const {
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
bool AttemptAgreement::are_recorded_votes_enough() const {
  CastVotes votes;
  for (const auto& [id, peer] : roster_.all()) {
    const Status& status = peer.status;
    const bool is_untried =
        self_.phase == LauncherPhase::accepted && place_of(id) >= 0 && status.tag != plan_.tag;
    if (peer.is_present && !status.is_leaving && status.is_recorded() && !is_untried)
      votes.emplace(id.launcher, status.vote_in(self_.vote.run));
  }
  return !roll_in_use().electorates.empty() && missing_votes(roll_in_use(), votes).empty();
}

/// A follower hears too few launchers to count their votes.
void AttemptAgreement::spare_followers() {
  Incarnations& spared = self_.outlook.spared;
  spared.clear();
  for (const auto& [id, peer] : roster_.all()) {
    if (peer.is_present && peer.status.role == Role::follower && !peer.status.is_recorded())
      spared.push_back(id.incarnation);
  }
  if (!spared.empty() && !are_recorded_votes_enough()) spared.clear();
}

bool AttemptAgreement::do_without_disk() {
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
void AttemptAgreement::renounce_vote() {
  self_.vote.id = hash_of(self_.incarnation, self_.vote.id);
  self_.proxies.clear();
  renounced_at_ = self_.ballot;
  note_recorded({});
  note_failure(fmt::format("launcher {} cannot write its vote", self_.launcher));
  if (self_.phase == LauncherPhase::accepted) {
    abandoned_.push_back(plan_);
    enter(LauncherPhase::idle);
  } else if (self_.phase == LauncherPhase::idle) {
    self_.tag = 0;
  }
}

/// The plan gets that time too, since the next would only have to be recorded again.
void AttemptAgreement::await_records() {
  bool awaits = false;
  for (const Peer* each : roster_.present()) {
    const Status& status = each->status;
    if (status.tag != plan_.tag) continue;
    awaits |= !status.is_recorded();
    if (status.outlook.awaits_record) record_awaited_at_ = awake_;
  }
  self_.outlook.awaits_record = awaits;
}

bool AttemptAgreement::is_record_awaited() const {
  const bool lends = self_.phase == LauncherPhase::idle && loan_ && loan_->plan.tag == self_.tag;
  return !self_.is_recorded() &&
         (lends || self_.phase == LauncherPhase::accepted || self_.phase == LauncherPhase::running);
}

bool AttemptAgreement::has_hung_disk() const { return awake_ - recorded_at_ > kLongestRecording; }

void AttemptAgreement::note_stored(const Checkpoint& stored) {
  self_.trace.names.insert(stored.names.begin(), stored.names.end());
  self_.trace.has_folder |= stored.has_folder;
}

void AttemptAgreement::hear_trace(const RunTrace& other) {
  RunTrace& trace = self_.trace;
  if (other.run != trace.run) return;
  trace.ended = std::max(trace.ended, other.ended);
  trace.names.insert(other.names.begin(), other.names.end());
  trace.has_folder |= other.has_folder;
}

/// They refuse at once, so this may be the first word of theirs that a spare gets.
void AttemptAgreement::follow_refusal(const Status& peer) {
  if (self_.run == 0 && self_.phase == LauncherPhase::idle && !knows_of_a_run() &&
      self_.trace.run != 0 && peer.trace.run == self_.trace.run && peer.cause.starts_with(kLostRun))
    leave_with({peer.cause});
}

bool AttemptAgreement::has_refused_lost_run() const { return self_.cause.starts_with(kLostRun); }

void AttemptAgreement::keep_trace() {
  // Ranks that are running need no disk.
  if (self_.is_recorded() || progress_ != RankProgress::forming ||
      self_.phase > LauncherPhase::running)
    recorded_at_ = awake_;
  RunTrace& trace = self_.trace;
  if (self_.run == 0) return;
  if (trace.run != self_.run) trace = {self_.run};
  trace.ballot = std::max(trace.ballot, self_.newest_ballot);
  saw_first_attempt_ |= self_.newest_ballot == 1;
  note_stored(self_.history.stored);
  if (!is_final(self_.phase)) return;
  // One that was left out of an attempt gives up only for itself.
  if (self_.phase != LauncherPhase::left) {
    trace.ended = trace.ballot;
  } else if (self_.has_given_up() || leaves_with_all_ || last_checkpoint_.exists()) {
    trace.ended = std::max(trace.ended, self_.known_ballot());
  }
}

/// Machines that have missed the end of the run learn of it from those that the next run meets.
bool AttemptAgreement::leaves_trace() const {
  const RunTrace& trace = self_.trace;
  if (self_.run == 0) return !has_refused_lost_run();
  if (!trace.has_ended()) return true;
  const auto may_have_missed_it = [](const auto& each) {
    return !each.second.is_present && !each.second.status.knows_of_the_end();
  };
  return !trace.names.empty() &&
         (!saw_first_attempt_ || std::ranges::any_of(roster_.all(), may_have_missed_it));
}

/// Without a checkpoint that says so, only traces can tell.
bool AttemptAgreement::has_disk(const Launchers& idle) const {
  if (rules_.has_disk) return true;
  if (const Checkpoint base = choose_base(idle); base.exists()) return base.has_folder;
  return std::ranges::any_of(idle, [](const Status* each) { return each->trace.has_folder; });
}

/// `first` is a first plan, of launchers that have met none from an earlier attempt.
void AttemptAgreement::heed_traces(Prospect& first) const {
  std::map<std::uint64_t, std::uint32_t> ended;
  for (const auto& [id, peer] : roster_.all()) {
    const RunTrace& trace = peer.status.trace;
    ended[trace.run] = std::max(ended[trace.run], trace.ended);
  }
  std::set<std::uint64_t> names;
  std::set<int> successors;
  bool has_folder = rules_.has_disk;
  for (const auto& [id, peer] : roster_.all()) {
    const RunTrace& trace = peer.status.trace;
    if (peer.status.run != 0 || trace.ballot <= ended[trace.run]) continue;
    names.insert(trace.names.begin(), trace.names.end());
    has_folder |= trace.has_folder;
    if (peer.status.vote.run == trace.run) successors.insert(id.launcher);
  }
  if (names.empty()) return;
  if (has_folder) {
    // The restore then fails if the folder has nothing.
    first.plan.value().base.names = names;
    return;
  }
  first = {.plan = {},
           .obstacle = kLostRun,
           .advice =
               "no launcher that held this run's checkpoint is heard. To begin afresh, give all a "
               "new --run-id",
           .is_final = std::ssize(successors) == launchers()};
}

}  // namespace landfall
