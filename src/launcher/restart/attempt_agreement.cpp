#include "launcher/restart/attempt_agreement.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace landfall {
namespace {

using namespace std::chrono_literals;

/// A longer gap between two advances is this launcher's own pause.
constexpr Duration kLongestGap = 500ms;
constexpr Duration kBusyTick = 250ms;
constexpr Duration kIdleTick = 20ms;

}  // namespace

AttemptAgreement::AttemptAgreement(const AttemptRules& rules, const Credentials& credentials,
                                   RunId run_id, Time now)
    : rules_(rules),
      run_id_(std::move(run_id)),
      peers_(rules.places + rules.spares),
      last_advance_(now) {
  self_.launcher = credentials.launcher;
  self_.incarnation = credentials.incarnation;
  self_.vote = credentials.inherited;
  self_.vouches = credentials.vouches;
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

/// All launchers use one order, since a plan needs members that hear the same twin.
bool AttemptAgreement::prefers(const Status& twin) const {
  const Status& heard = status_of(twin.launcher);
  if (self_.phase != LauncherPhase::idle || heard.phase != LauncherPhase::idle ||
      is_final(twin.phase) || twin.run == 0 ||
      (self_.run != 0 ? twin.run != self_.run : twin.run == ended_run_)) {
    return false;
  }
  const auto use = [&](const Status& each) {
    const std::uint32_t ballot = each.history.ballot;
    return std::tuple(ballot >= self_.newest_ballot ? ballot : 0,
                      is_on(self_.roll, each.launcher, each.vote_in(self_.run)), ballot,
                      each.run != 0, each.incarnation);
  };
  return use(twin) > use(heard);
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
  if (self_.is_leaving || self_.history.ballot < self_.newest_ballot ||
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

void AttemptAgreement::receive(Status status) {
  if (status.launcher == self_.launcher || turn_away(status)) return;
  Peer& peer = peers_[status.launcher];
  const bool knew_it = peer.status && peer.status->incarnation == status.incarnation &&
                       !is_final(peer.status->phase);
  // It has run its first attempt since the two met, so it is not left over from an earlier run.
  if (self_.run == 0 && knew_it && peer.status->run == 0 && status.history.ballot != 0) {
    join_run(status.run, status.roll);
  }
  if (peer.status && peer.status->incarnation != status.incarnation &&
      (status.vouches || status.vote_in(self_.run) == peer.status->vote_in(self_.run))) {
    holders_.erase(peer.status->incarnation);
  }
  if (is_final(status.phase)) holders_.erase(status.incarnation);
  peer.heard_at = awake_;
  peer.is_gone = false;
  peer.outsider.reset();
  const Status& news = peer.status.emplace(std::move(status));
  if (is_final(self_.phase)) return;
  remember_run(news);
  note_fate(news);
  if (news.run == self_.run) {
    if (news.run != 0) join_run(news.run, news.roll);
    self_.input = std::max(self_.input, news.input);
    self_.newest_ballot = std::max(self_.newest_ballot, news.history.ballot);
  }
  if (knew_it) note_quitter(news);
  heed_ending(news, knew_it);
}

void AttemptAgreement::note_gone(int launcher) {
  peers_[launcher].is_gone = true;
  holders_.erase(status_of(launcher).incarnation);
}

void AttemptAgreement::note_interrupt(const std::string& cause) {
  if (is_final(self_.phase)) return note_shutdown();
  const bool has_ranks =
      self_.phase == LauncherPhase::running || self_.phase == LauncherPhase::ending;
  const bool has_returned = self_.heard_of_run != 0 && self_.phase == LauncherPhase::idle;
  const bool is_spare = self_.history.ballot != 0 ? self_.history.ballot < self_.newest_ballot
                                                  : self_.launcher >= rules_.places || has_returned;
  if (is_spare && !has_ranks) return end(LauncherPhase::left, "");
  self_.interrupted = has_news_ = true;
  if (!has_ranks) end(LauncherPhase::failed, cause);
}

void AttemptAgreement::note_shutdown() {
  self_.is_leaving = has_news_ = true;
  if (self_.phase == LauncherPhase::accepted) end(LauncherPhase::left, "");
}

void AttemptAgreement::note_data_network(std::uint32_t address, std::uint16_t port,
                                         std::vector<int> unreachable, std::vector<int> doubtful) {
  self_.data_address = address;
  self_.data_port = port;
  self_.unreachable = std::move(unreachable);
  self_.doubtful = std::move(doubtful);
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
  phase_since_ = awake_;
  forget_prospects();
  progress_ = RankProgress::forming;
  has_news_ = true;
}

void AttemptAgreement::forget_prospects() {
  plannable_since_.reset();
  lost_since_.reset();
  advice_.clear();
  outage_since_.reset();
  last_prospect_ = {};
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

void AttemptAgreement::step() {
  if (self_.phase == LauncherPhase::idle) {
    wait_as_idle();
  } else if (self_.phase == LauncherPhase::accepted) {
    await_members();
  } else if (self_.phase == LauncherPhase::running) {
    watch_attempt();
    if (self_.phase == LauncherPhase::running && self_.history.place == 0) keep_roll();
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
