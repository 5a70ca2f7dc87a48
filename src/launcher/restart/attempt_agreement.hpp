#pragma once

#include <utility>

#include "launcher/restart/attempt_watch.hpp"
#include "launcher/restart/old_ranks.hpp"
#include "launcher/restart/planning.hpp"

namespace landfall {

/// Who a launcher is, as it starts.
struct Credentials {
  int launcher = 0;
  std::uint64_t incarnation = 0;
  Vote inherited{};      ///< From a predecessor that is proved dead.
  bool vouches = false;  ///< As in Status.
  RunTrace trace{};
};

/// One launcher's part in deciding who runs each attempt, and from which checkpoint. It owns no
/// socket and reads no clock.
///
/// Every launcher tells its Status to those that it is connected with. An idle one that hears all
/// others proposes a plan. A member accepts it only if it is still as the plan's author saw it.
/// Node 0 hears all members, and starts the ranks once each has accepted. Followers go by the
/// Outlook of their guides for what they cannot hear themselves.
///
/// An attempt has succeeded if all its members have. Another may follow only once a member is known
/// to have failed before its ranks left, so no launcher restarts what another takes for finished.
///
/// The owner passes on what has happened, calls advance(), acts on status().phase, records
/// status().vote and its trace, and then sends take_announcement() to every launcher that it can
/// reach.
///
/// Each of its parts has its own state, and uses only the parts that are declared before it.
class AttemptAgreement {
 public:
  AttemptAgreement(const AttemptRules& rules, const Credentials& credentials, RunId run_id,
                   Time now);
  AttemptAgreement(const AttemptAgreement&) = delete;
  AttemptAgreement& operator=(const AttemptAgreement&) = delete;

  /// Statuses of one sender come in order, and were made after this launcher started.
  void receive(Status status);
  /// Its machine says that its process is no more.
  void note_dead(const LauncherId& id);
  /// A successor has its address. That is no proof of its death, since machines can be copied.
  void note_displaced(const LauncherId& id) { roster_.dismiss(id); }
  /// As in Status.
  void note_lost_name() { self_.has_lost_name = true; }
  /// As in Status.
  void note_stop_request() { state_.has_news |= !std::exchange(self_.is_asked_to_stop, true); }
  /// The whole job is to end.
  void note_interrupt(const std::string& cause);

  // About the attempt here, while the phase is `running` or `ending`.
  void note_progress(RankProgress progress) { state_.progress = progress; }
  void note_input(const InputDigest& input) { state_.note_input(input); }
  void note_failure(const std::string& cause) { state_.note_failure(cause); }
  /// Its processes are all gone.
  void note_reaped(Reaping reaping);

  void advance(Time now);
  Time deadline() const;
  /// The status, if it has changed or a heartbeat is due.
  const Status* take_announcement();

  const Status& status() const { return self_; }
  /// The plan that this launcher accepted last.
  const AttemptPlan& plan() const { return plan_; }
  /// Whether the launcher may exit. It stays until the others know how the job has ended.
  bool is_over() const;
  const Wanted& wanted() const { return roster_.wanted(); }
  /// Whether an abridged status is all that this launcher needs.
  bool is_follower(const LauncherId& id) const;
  std::string advice() const { return state_.advice(); }
  /// Whether it waits out an outage of a network, which it does without a limit.
  bool awaits_data_network() const { return state_.outage_since.has_value(); }

  RestartBudget& budget() { return budget_; }
  const RestartBudget& budget() const { return budget_; }
  RunTies& runs() { return runs_; }
  const RunTies& runs() const { return runs_; }
  VoteKeeper& votes() { return votes_; }
  const VoteKeeper& votes() const { return votes_; }
  Leaving& leaving() { return leaving_; }
  const Leaving& leaving() const { return leaving_; }
  TraceKeeper& traces() { return traces_; }
  const TraceKeeper& traces() const { return traces_; }
  JobPace& pace() { return pace_; }
  const OldRanks& old_ranks() const { return old_ranks_; }
  LinkSurvey& links() { return links_; }

 private:
  void forget_predecessors(const Status& newcomer);
  void step();
  bool awaits_silence_limit() const;
  void wait_as_idle();
  void catch_up();
  bool is_introduced_by(const Status& node_0) const;
  void await_members();
  void record_start(AttemptPlan plan);
  Duration heartbeat_period() const;

  LauncherState state_;
  const AttemptRules& rules_ = state_.rules;
  Roster& roster_ = state_.roster;
  Status& self_ = state_.self;
  const AttemptPlan& plan_ = state_.plan;
  RestartBudget budget_{state_};
  RunTies runs_;
  VoteKeeper votes_{state_, budget_};
  Leaving leaving_{state_, budget_};
  TraceKeeper traces_{state_, leaving_};
  JobPace pace_{state_, budget_};
  OldRanks old_ranks_{state_, budget_};
  LinkSurvey links_{state_, pace_};
  AttemptWatch watch_{state_, budget_, leaving_};
  Planning planning_{state_, runs_, votes_, leaving_, traces_, links_};
  Duration announced_at_{};
  Incarnations announced_heard_;
};

}  // namespace landfall
