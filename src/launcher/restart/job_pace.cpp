#include "launcher/restart/job_pace.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/format.hpp"

namespace landfall {
namespace {

/// A machine is called slow from 1.5 times the usual time. A move has helped if it gains half that.
constexpr double kLeastGain = 1.25;
/// The pace is an average over some seconds, so at first it counts the quick steps of the restore.
constexpr Duration kWarmUp = std::chrono::seconds(12);

/// Machines that return together should cost one stop.
constexpr Duration kGathering = std::chrono::seconds(1);
/// A barred machine may have been mended, and to try it costs two stops.
constexpr Duration kSecondChance = std::chrono::minutes(10);

}  // namespace

void JobPace::begin_pace(bool is_new_member) {
  if (is_new_member) best_pace_ = 0;
  paced_since_.reset();
  self_.is_stalled = has_stopped_to_move_ = wants_to_grow_ = false;
  invited_.clear();
}

void JobPace::note_pace(std::uint64_t steps, double steps_per_second) {
  if (std::exchange(steps_, steps) != steps) stepped_at_ = state_.awake;
  // The figure is 0 again once the ranks are gone.
  if (steps_per_second <= 0) return;
  pace_ = steps_per_second;
  paced_since_ = paced_since_.value_or(state_.awake);
  if (state_.awake - *paced_since_ >= kWarmUp) best_pace_ = std::max(best_pace_, pace_);
}

void JobPace::note_end(const Reaping& reaping) {
  has_stopped_to_move_ = reaping.have_stopped_to_move;
  if (!has_stopped_to_move_) return;
  self_.history.was_slow = reaping.asked_to_move && !is_shrunk();
  self_.history.invited = invited_;
  self_.history.pace = pace_;
}

void JobPace::list_spares() {
  const auto reaches_members = [&](const Status& spare) {
    return std::ranges::none_of(spare.unreachable,
                                std::bind_front(&AttemptPlan::has_member, &plan_));
  };
  const std::vector<int> before = std::exchange(self_.outlook.spares, {});
  for (const Peer* each : roster_.present()) {
    const Status& status = each->status;
    if (status.phase == LauncherPhase::idle && status.caught_up && !status.is_leaving &&
        state_.places[status.launcher] < 0 &&
        std::ranges::count(self_.unreachable, status.incarnation) == 0 && reaches_members(status)) {
      self_.outlook.spares.push_back(status.launcher);
    }
  }
  if (self_.outlook.spares != before) spares_changed_at_ = state_.awake;
}

const std::vector<int>& JobPace::spares() const {
  return roster_[plan_.members.at(0).id()].status.outlook.spares;
}

/// The ranks run on while launchers miss each other, but the next plan would leave one of them out.
void JobPace::judge_moves() {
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

void JobPace::judge_growth() {
  wants_to_grow_ = false;
  if (!is_shrunk() || !self_.outlook.allows_move || !budget_.may_restart() ||
      state_.awake < spares_changed_at_ + kGathering)
    return;
  // Jobs side by side would be stopped at different steps, and may be parts of one model.
  if (self_.headway.unheld.size() > 1) return;
  std::set<int> welcome;
  for (const int spare : self_.outlook.spares) {
    if (!plan_.barred.contains(spare) || state_.awake >= state_.phase_since + kSecondChance)
      welcome.insert(spare);
  }
  wants_to_grow_ = !welcome.empty();
  if (wants_to_grow_) invited_ = std::move(welcome);
}

/// A move uses no restart. It needs one left all the same, since a fault may come in between.
bool JobPace::may_move() const {
  if (self_.phase != LauncherPhase::running || !budget_.may_restart() || is_shrunk()) return false;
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

bool JobPace::is_moving() const {
  return has_stopped_to_move_ || self_.history.would_undo_move(self_.history.stored);
}

/// Whether no launcher has had word of this member for --step-timeout. One that hears only a
/// minority cannot tell, since it may be the one that is cut off.
bool JobPace::is_long_unheard(const Member& member) const {
  return self_.role == Role::coordinator && 2 * std::ssize(self_.heard) > state_.launchers() &&
         state_.awake - roster_[member.id()].heard_at > rules_.step_timeout &&
         !state_.is_heard_by_others(member);
}

/// Some nodes may rightly make no step while others do, so all must have stalled.
void JobPace::watch_steps() {
  if (rules_.step_timeout == Duration() || state_.progress != RankProgress::joined)
    stepped_at_ = state_.awake;
  const bool is_stalled = state_.awake - stepped_at_ > rules_.step_timeout;
  state_.has_news |= std::exchange(self_.is_stalled, is_stalled) != is_stalled;
  const auto makes_no_step = [&](const Member& member) {
    const Peer& peer = roster_[member.id()];
    return peer.fate == Fate::succeeded ||
           (peer.is_present && peer.status.is_well() && peer.status.is_stalled) ||
           is_long_unheard(member);
  };
  const Launchers unheard = is_stalled ? state_.list_unheard_members() : Launchers();
  state_.set_advice(
      unheard.empty()
          ? ""
          : fmt::format("the ranks here have finished no step for {} (--step-timeout), but "
                        "no word comes from {}",
                        format_duration(rules_.step_timeout), name_launchers(unheard)),
      !unheard.empty());
  if (!is_stalled || !std::ranges::all_of(plan_.members, makes_no_step)) return;
  state_.note_failure(fmt::format("no rank has finished a step for {} (--step-timeout)",
                                  format_duration(rules_.step_timeout)));
}

}  // namespace landfall
