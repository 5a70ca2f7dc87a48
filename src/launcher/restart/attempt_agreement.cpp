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

const Status& no_status() {
  static const Status kEmpty;
  return kEmpty;
}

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

bool AttemptAgreement::is_present(int line) const {
  if (line >= std::ssize(peers_)) return false;
  const Peer& peer = peers_[line];
  return line == self_.launcher || (peer.status && !peer.is_gone && !is_final(peer.status->phase) &&
                                    awake_ - peer.heard_at < rules_.silence);
}

const Status& AttemptAgreement::status_of(int line) const {
  if (line == self_.launcher) return self_;
  if (line >= std::ssize(peers_)) return no_status();
  const std::optional<Status>& status = peers_[line].status;
  return status ? *status : no_status();
}

int AttemptAgreement::line_of(const Member& member) const {
  for (int line = launchers(); line < std::ssize(peers_); ++line) {
    if (status_of(line).incarnation == member.incarnation) return line;
  }
  return member.launcher;
}

/// An empty one, once a successor has its line.
const Status& AttemptAgreement::status_of(const Member& member) const {
  const Status& status = status_of(line_of(member));
  return status.incarnation == member.incarnation ? status : no_status();
}

/// The process that stands for a launcher wherever no plan names one.
int AttemptAgreement::best_line(int launcher) const {
  const auto merit = [&](int line) {
    const Status& status = status_of(line);
    return std::tuple(is_present(line), is_on(self_.roll, launcher, status.vote_in(self_.run)),
                      status.incarnation != 0, !peers_[line].is_gone);
  };
  int best = launcher;
  for (int line = launchers(); line < std::ssize(peers_); ++line) {
    if (peers_[line].status && status_of(line).launcher == launcher && merit(line) > merit(best))
      best = line;
  }
  return best;
}

bool AttemptAgreement::may_restart() const {
  return self_.history.restarts < rules_.max_restarts && !self_.interrupted && !job_has_failed_;
}

bool AttemptAgreement::is_gone(const Member& member) const {
  const Status& status = status_of(member);
  return peers_[line_of(member)].is_gone || is_final(status.phase) || status.incarnation == 0;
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

void AttemptAgreement::receive(int line, Status status) {
  if (line >= std::ssize(peers_)) peers_.resize(line + 1);
  Peer& peer = peers_[line];
  if (line == self_.launcher || turn_away(peer, status)) return;
  const bool knew_it = peer.status && peer.status->incarnation == status.incarnation &&
                       !is_final(peer.status->phase);
  // It has run its first attempt since the two met, so it is not left over from an earlier run.
  if (self_.run == 0 && knew_it && peer.status->run == 0 && status.history.ballot != 0) {
    join_run(status.run, status.roll);
  }
  if (status_of(line).incarnation != status.incarnation) forget_predecessors(status);
  if (is_final(status.phase)) holders_.erase(status.incarnation);
  peer.heard_at = awake_;
  peer.is_gone = false;
  peers_[status.launcher].outsider.reset();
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

/// Those that a newcomer proves dead, or vouches for, hold no checkpoint.
void AttemptAgreement::forget_predecessors(const Status& newcomer) {
  for (const Peer& each : peers_) {
    if (each.status && each.status->launcher == newcomer.launcher &&
        (newcomer.vouches || newcomer.vote_in(self_.run) == each.status->vote_in(self_.run))) {
      holders_.erase(each.status->incarnation);
    }
  }
}

void AttemptAgreement::note_gone(int line) {
  if (line >= std::ssize(peers_)) return;
  peers_[line].is_gone = true;
  holders_.erase(status_of(line).incarnation);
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
                                         Incarnations unreachable, Incarnations doubtful) {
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
  list_the_heard();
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

void AttemptAgreement::list_the_heard() {
  self_.heard.clear();
  for (int line = 0; line < std::ssize(peers_); ++line) {
    if (is_present(line)) self_.heard.push_back(status_of(line).incarnation);
  }
  std::ranges::sort(self_.heard);
}

/// Every launcher hears every other, so a large job beats more slowly.
Duration AttemptAgreement::heartbeat_period() const {
  const Duration steady = std::clamp<Duration>(launchers() * 16ms, 250ms, 1s);
  // A plan may be waiting for the news that two launchers now hear each other.
  const bool is_awaited = self_.phase == LauncherPhase::idle && self_.heard != announced_heard_;
  return is_awaited ? std::min<Duration>(steady, launchers() * 4ms) : steady;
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
  announced_heard_ = self_.heard;
  return &self_;
}

}  // namespace landfall
