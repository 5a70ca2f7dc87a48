// A running attempt that is slow: whether to leave a machine, and when to give up on a stall.

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/format.hpp"
#include "launcher/restart/attempt_agreement.hpp"

namespace landfall {
namespace {

/// A machine is called slow from 1.5 times the usual time. A move has helped if it gains half that.
constexpr double kLeastGain = 1.25;
/// The pace is an average over some seconds, so at first it counts the quick steps of the restore.
constexpr Duration kWarmUp = std::chrono::seconds(12);

std::string name_launchers(const Launchers& statuses) {
  std::vector<int> launchers(statuses.size());
  std::ranges::transform(statuses, launchers.begin(), &Status::launcher);
  std::ranges::sort(launchers);
  return name_all("launcher", launchers);
}

}  // namespace

void AttemptAgreement::note_pace(std::uint64_t steps, double steps_per_second) {
  if (std::exchange(steps_, steps) != steps) stepped_at_ = awake_;
  // The figure is 0 again once the ranks are gone.
  if (steps_per_second <= 0) return;
  pace_ = steps_per_second;
  paced_since_ = paced_since_.value_or(awake_);
  if (awake_ - *paced_since_ >= kWarmUp) best_pace_ = std::max(best_pace_, pace_);
}

void AttemptAgreement::list_spares() {
  self_.outlook.spares.clear();
  for (const Peer* each : roster_.present()) {
    const Status& status = each->status;
    if (status.phase == LauncherPhase::idle && status.caught_up && !status.is_leaving &&
        places_[status.launcher] < 0 &&
        std::ranges::count(self_.unreachable, status.incarnation) == 0) {
      self_.outlook.spares.push_back(status.launcher);
    }
  }
}

const std::vector<int>& AttemptAgreement::spares() const {
  return roster_[plan_.members.at(0).id()].status.outlook.spares;
}

/// The ranks run on while launchers miss each other, but the next plan would leave one of them out.
void AttemptAgreement::judge_moves() {
  const auto is_in_touch = [&](const Member& member) {
    const Status& one = roster_[member.id()].status;
    return one.role != Role::coordinator ||
           std::ranges::none_of(plan_.members, [&](const Member& each) {
             const Status& other = roster_[each.id()].status;
             return misses(one, other) || misses(other, one);
           });
  };
  self_.outlook.allows_move = self_.outlook.is_whole && is_input_repeatable_ &&
                              std::ranges::all_of(plan_.members, is_in_touch);
}

/// A move uses no restart. It needs one left all the same, since a fault may come in between.
bool AttemptAgreement::may_move() const {
  if (self_.phase != LauncherPhase::running || !may_restart()) return false;
  const Peer& node_0 = roster_[plan_.members.front().id()];
  if (!node_0.is_present || !node_0.status.outlook.allows_move) return false;
  // A spare may have been given another input.
  if (self_.history.place == 0 && self_.input != InputDigest{.has_ended = true}) return false;
  if (const auto last_move = plan_.paces.find(self_.history.place);
      last_move != plan_.paces.end()) {
    // The plan would have left this machine out if it could.
    if (is_bad(plan_.faults, self_.launcher)) return false;
    if (best_pace_ <= kLeastGain * last_move->second) return false;
  }
  return std::ranges::any_of(spares(), [&](int spare) { return !is_bad(plan_.faults, spare); });
}

Launchers AttemptAgreement::list_unheard_members() const {
  Launchers unheard;
  for (const Member& member : last_members_) {
    const Peer& peer = roster_[member.id()];
    if (roster_.contains(member.id()) && !peer.is_present && !peer.has_exited())
      unheard.push_back(&peer.status);
  }
  return unheard;
}

bool AttemptAgreement::is_moving() const {
  return has_stopped_to_move_ || self_.history.would_undo_move(self_.history.stored);
}

/// Without the move, the ranks would have run on across a cut of the launchers' own network.
void AttemptAgreement::await_parted_members(Prospect& prospect) const {
  if (prospect.plan || prospect.is_outage) return;
  const auto wait_for = [&](const std::string& trouble) {
    prospect = {.plan = {}, .obstacle = trouble, .advice = trouble, .is_outage = true};
  };
  // Spares wait for as long as members do.
  for (const Peer* each : roster_.present()) {
    const Status& status = each->status;
    if (status.outlook.is_outage && status.history.ballot > self_.history.ballot)
      return wait_for(status.outlook.advice);
  }
  const Launchers unheard = list_unheard_members();
  const auto answers = [&](const Status* each) {
    return std::ranges::count(answering_, each->incarnation) > 0;
  };
  if (is_moving() && !unheard.empty() && std::ranges::all_of(unheard, answers))
    wait_for("only the data network reaches " + name_launchers(unheard));
}

/// Whether no launcher has had word of this member for --step-timeout. One that hears only a
/// minority cannot tell, since it may be the one that is cut off.
bool AttemptAgreement::is_long_unheard(const Member& member) const {
  return self_.role == Role::coordinator && 2 * std::ssize(self_.heard) > launchers() &&
         awake_ - roster_[member.id()].heard_at > rules_.step_timeout &&
         !is_heard_by_others(member);
}

/// Some nodes may rightly make no step while others do, so all must have stalled.
void AttemptAgreement::watch_steps() {
  if (rules_.step_timeout == Duration() || progress_ != RankProgress::joined) stepped_at_ = awake_;
  const bool is_stalled = awake_ - stepped_at_ > rules_.step_timeout;
  has_news_ |= std::exchange(self_.is_stalled, is_stalled) != is_stalled;
  const auto makes_no_step = [&](const Member& member) {
    const Peer& peer = roster_[member.id()];
    return peer.fate == Fate::succeeded ||
           (peer.is_present && peer.status.is_well() && peer.status.is_stalled) ||
           is_long_unheard(member);
  };
  const Launchers unheard = is_stalled ? list_unheard_members() : Launchers();
  set_advice(unheard.empty()
                 ? ""
                 : fmt::format("the ranks here have finished no step for {} (--step-timeout), but "
                               "no word comes from {}",
                               format_duration(rules_.step_timeout), name_launchers(unheard)),
             !unheard.empty());
  if (!is_stalled || !std::ranges::all_of(plan_.members, makes_no_step)) return;
  note_failure(fmt::format("no rank has finished a step for {} (--step-timeout)",
                           format_duration(rules_.step_timeout)));
}

}  // namespace landfall
