#include "launcher/restart/roster.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace landfall {
namespace {

/// A stand-in calls each further launcher for this long.
constexpr Duration kSearchStep = std::chrono::seconds(1);

}  // namespace

Roster::Roster(const LauncherId& own, Succession succession, Duration silence)
    : succession_(std::move(succession)), silence_(silence), own_(&peers_[own]) {
  own_->status.launcher = own.launcher;
  own_->status.incarnation = own.incarnation;
  advance({}, {});
}

const Peer& Roster::operator[](const LauncherId& id) const {
  static const Peer kUnknown;
  const auto found = peers_.find(id);
  return found == peers_.end() ? kUnknown : found->second;
}

const Peer& Roster::best(int launcher) const {
  const Status& own = own_->status;
  const auto merit = [&](const Peer& each) {
    return std::tuple(each.is_present, is_on(*own.roll, launcher, each.status.vote_in(own.run)),
                      each.status.incarnation != 0, !each.is_gone, each.heard_at);
  };
  const Peer* best = nullptr;
  for (const auto& [id, peer] : entries_of(peers_, launcher)) {
    if (best == nullptr || merit(peer) > merit(*best)) best = &peer;
  }
  return best != nullptr ? *best : (*this)[{}];
}

const Status& Roster::hear(Status status, Duration now) {
  Peer& peer = peers_[status.id()];
  peer.status = std::move(status);
  peer.heard_at = now;
  if (!peer.is_present) peer.present_since = now;
  peer.is_gone = peer.is_silent = false;
  peer.is_present = !peer.has_exited();
  return peer.status;
}

void Roster::note_gone(const LauncherId& id) {
  peers_[id].is_gone = true;
  peers_[id].is_present = false;
}

void Roster::dismiss(const LauncherId& id) {
  note_gone(id);
  Status& status = peers_[id].status;
  // An heir to its vote may yet prove it dead.
  Status blank;
  blank.vote = status.vote;
  status = std::move(blank);
}

void Roster::forget_fates() {
  for (auto& [id, peer] : peers_) peer.fate = Fate::unknown;
}

bool Roster::expects(const LauncherId& id) const {
  return own_->status.role == Role::coordinator || succession_.is_standing(id.launcher) ||
         std::ranges::count(first_nodes_, id) > 0;
}

void Roster::advance(Duration now, std::vector<LauncherId> first_nodes) {
  Status& own = own_->status;
  own_->heard_at = now;
  present_.clear();
  own.heard.clear();
  for (auto& [id, peer] : peers_) {
    peer.is_present = &peer == own_ || (!peer.has_exited() && now - peer.heard_at < silence_);
    peer.is_silent = now - peer.heard_at >= silence_ + kCallingAgain;
    if (!peer.is_present) continue;
    present_.push_back(&peer);
    own.heard.push_back(id.incarnation);
  }
  std::ranges::sort(own.heard);
  // The coordinators exit too, which is no reason to search for others.
  if (!is_final(own.phase)) {
    first_nodes_ = std::move(first_nodes);
    choose_role();
    choose_calls(now);
  } else {
    guides_.clear();
  }
  // A line that nobody wants is ended, and the silence after that is no fault.
  std::erase_if(peers_, [&](const auto& entry) {
    return !entry.second.is_present && !entry.second.has_exited() && !expects(entry.first);
  });
}

void Roster::choose_role() {
  Status& own = own_->status;
  guides_.clear();
  if (succession_.is_standing(own.launcher) || std::ranges::count(first_nodes_, own.id()) > 0) {
    own.role = Role::coordinator;
    return;
  }
  const auto turn = [&](const Status* each) {
    return std::pair(succession_.turn_of(each->launcher), each->incarnation);
  };
  const Status* stand_in = &own;
  for (const Peer* each : present_) {
    const Status* status = &each->status;
    if (status == &own) continue;
    if (status->role == Role::coordinator) guides_.push_back(status);
    if (status->role == Role::stand_in && turn(status) < turn(stand_in)) stand_in = status;
  }
  if (guides_.empty() && stand_in != &own) guides_.push_back(stand_in);
  own.role = guides_.empty() ? Role::stand_in : Role::follower;
}

void Roster::choose_calls(Duration now) {
  const Status& own = own_->status;
  const int standing = std::max(succession_.standing(), 1);
  // Twins settle between them which one stays.
  wanted_ = {own.role == Role::coordinator, {own.launcher}};
  for (int turn = 0; turn < standing; ++turn) wanted_.urgent.insert(succession_.launcher_at(turn));
  for (const LauncherId& each : first_nodes_) wanted_.urgent.insert(each.launcher);
  for (const Status* guide : guides_) wanted_.urgent.insert(guide->launcher);
  if (own.will.heir.incarnation != 0) wanted_.urgent.insert(own.will.heir.launcher);
  if (own.role != Role::stand_in) {
    searches_since_ = now;
    return;
  }
  // In an outage all launchers search, so each calls only two at a time: one of the first few, at
  // which they meet, and one of all in turn, in case those are lost too.
  const auto step = static_cast<int>((now - searches_since_) / kSearchStep);
  wanted_.sought = {succession_.launcher_at(standing + step % standing),
                    succession_.launcher_at((standing + step) % succession_.turns())};
  // Only one can have found a majority. A launcher that has returned may know no address to call.
  wanted_.is_all = 2 * std::ssize(present_) > succession_.launchers();
}

}  // namespace landfall
