#include "launcher/restart/old_ranks.hpp"

#include <algorithm>

namespace landfall {
namespace {

/// Two launchers lose each other at most a heartbeat apart.
constexpr Duration kHeartbeatSkew = std::chrono::seconds(1);

}  // namespace

void OldRanks::watch_fence() {
  for (const Peer* each : roster_.present()) {
    const Status& status = each->status;
    if (status.history.ballot == 0 || status.run != self_.run) continue;
    Sighting& sighting = sightings_[status.history.ballot];
    if (status.phase == LauncherPhase::running)
      sighting.ran_at = std::max(sighting.ran_at, each->heard_at);
    sighting.saw_silence |= status.history.saw_silence;
    sighting.lacked_guides |= self_.role == Role::stand_in;
  }
  self_.outlook.oldest_ranks = find_oldest_ranks();
  const bool misses_some =
      self_.role == Role::stand_in ||
      std::ranges::any_of(roster_.all(), [](const auto& each) { return each.second.is_silent; });
  self_.outlook.is_outvoted = misses_some && state_.may_the_unheard_go_on();
}

bool OldRanks::may_be_replaced() const {
  const auto is_outvoted = [](const Status* each) { return each->outlook.is_outvoted; };
  const std::vector<const Status*>& guides = roster_.guides();
  return budget_.may_others_restart() &&
         (guides.empty() ? is_outvoted(&self_) : std::ranges::all_of(guides, is_outvoted));
}

bool OldRanks::has_heard_enough_within(Duration time) const {
  if (self_.role == Role::stand_in) return false;
  const auto is_unheard = [&](const auto& each) {
    return !each.second.has_exited() && state_.awake - each.second.heard_at >= time;
  };
  if (std::ranges::none_of(roster_.all(), is_unheard)) return true;
  // One that has exited, or is not listed here, may have voted too. So may a predecessor.
  CastVotes others;
  for (int launcher = 0; launcher < state_.launchers(); ++launcher)
    others.emplace(launcher, kAnyVote);
  for (const auto& each : roster_.all()) {
    const auto& [id, peer] = each;
    if (!is_unheard(each) && !peer.has_exited() && peer.status.run == self_.run &&
        is_on(*self_.roll, id.launcher, id.incarnation))
      others.erase({id.launcher, kAnyVote});
  }
  return !missing_votes(*self_.roll, others).empty();
}

std::uint32_t OldRanks::find_oldest_ranks() const {
  for (const auto& entry : sightings_) {
    const std::uint32_t ballot = entry.first;
    const Sighting& sighting = entry.second;
    // A fault shows on every node within 5/3 of the silence limit, and a silence after no less than
    // that limit.
    const Duration has_failed_at =
        sighting.ran_at + rules_.silence / 3 * (sighting.saw_silence ? 2 : 5);
    const auto may_have_ranks = [&](const auto& each) {
      const Peer& peer = each.second;
      const bool had_ranks = peer.status.run == self_.run && peer.status.history.ballot == ballot &&
                             peer.status.has_ranks();
      if (peer.is_present) return had_ranks;
      // One that a twin has displaced has no status any more, but is not proved dead.
      const auto holder = state_.holders.find(each.first.incarnation);
      const bool is_displaced = peer.status.incarnation == 0 && holder != state_.holders.end() &&
                                holder->second == ballot;
      const Duration is_alone_at = peer.heard_at + rules_.silence + kCallingAgain + kHeartbeatSkew;
      return (peer.has_exited() ? is_displaced : had_ranks) &&
             state_.awake < std::max(has_failed_at, is_alone_at) + kTimeToFence;
    };
    if ((sighting.lacked_guides && state_.awake < has_failed_at + kTimeToFence) ||
        std::ranges::any_of(roster_.all(), may_have_ranks))
      return ballot;
  }
  return UINT32_MAX;
}

bool OldRanks::are_old_ranks_gone() const {
  return std::ranges::none_of(roster_.present(), [&](const Peer* each) {
    return each->status.run == self_.run && each->status.outlook.oldest_ranks < plan_.ballot;
  });
}

}  // namespace landfall
