#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "launcher/restart/planner.hpp"

namespace landfall {

struct AttemptRules {
  int places = 1;
  int spares = 0;
  int max_restarts = 0;
  Duration silence{};   ///< After this a launcher counts as absent.
  Duration patience{};  ///< How long to wait for those that an attempt needs.
};

/// What an attempt has left on this machine.
struct Reaping {
  Checkpoint stored;  ///< As in History, or nothing.
  std::vector<Holding> holdings;
  std::string cause{};  ///< What has become known about a failure by now.
  int blamed_place = -1;
  bool ranks_have_left = false;  ///< All of them left the job in good order.
  bool has_bad_exit = false;     ///< One of them ended by itself, and not with status 0.
};

/// One launcher's part in deciding who runs each attempt, and from which checkpoint. It owns no
/// socket and reads no clock.
///
/// Every launcher tells all others its Status. Any idle one may propose a plan. A member accepts it
/// only if it is still as the plan's author saw it, and starts its ranks once all members have.
///
/// The owner passes on what has happened, calls advance(), acts on status().phase, and sends
/// take_announcement() to every launcher that it can reach.
class AttemptAgreement {
 public:
  AttemptAgreement(const AttemptRules& rules, int launcher, std::uint64_t incarnation, Time now);

  /// Statuses of one sender come in order, and were made after this launcher started.
  void receive(Status status);
  /// Its machine says that its process is no more.
  void note_gone(int launcher);
  /// The whole job is to end.
  void note_interrupt(const std::string& cause);
  /// This machine is going away. The launcher leaves once its ranks are gone, and the others go on.
  void note_shutdown();

  // About the attempt here, while the phase is `running` or `ending`.
  /// While all ranks here are in a Job, the engines judge silence, and allow for congestion.
  void note_engines_watching(bool watching) { engines_watch_ = watching; }
  void note_input(const InputDigest& input);
  void note_failure(const std::string& cause);
  /// Its processes are all gone.
  void note_reaped(Reaping reaping);

  void advance(Time now);
  Time deadline() const;
  /// The status, if it has changed or a heartbeat is due.
  const Status* take_announcement();

  const Status& status() const { return self_; }
  /// The plan that this launcher accepted last.
  const AttemptPlan& plan() const { return plan_; }
  /// Whether a failure of the current attempt can lead to another.
  bool may_restart() const;

 private:
  struct Peer {
    std::optional<Status> status;
    Duration heard_at{};
    bool is_gone = false;
    bool is_done = false;  ///< In the current attempt.
  };

  bool is_present(int launcher) const;
  const Status& status_of(int launcher) const;
  void heed_ending(const Status& peer, bool knew_it);
  void enter(LauncherPhase phase);
  void forget_prospects();
  void end(LauncherPhase phase, const std::string& cause);

  void step();
  void wait_as_idle();
  bool failed_only_after_leaving() const;
  bool accept_a_proposal();
  void accept(const AttemptPlan& plan);
  void catch_up();
  void try_to_plan(const std::vector<const Status*>& idle, bool others_are_busy);
  void wait_or_give_up(const Prospect& prospect, bool others_are_busy);
  void propose(AttemptPlan plan, const std::vector<const Status*>& idle);
  void give_up(const std::string& obstacle);
  void await_members();
  void record_start(AttemptPlan plan);
  void watch_attempt();
  std::optional<std::string> trouble_with(int place) const;
  void list_the_unheard();
  Duration heartbeat_period() const;

  AttemptRules rules_;
  Status self_;
  AttemptPlan plan_;
  std::vector<AttemptPlan> abandoned_;  ///< Accepted since the last start, and given up.
  std::vector<Member> last_members_;    ///< Of the last attempt that started here.
  std::vector<Peer> peers_;             ///< By launcher.
  bool engines_watch_ = false;
  bool has_news_ = true;
  bool job_has_failed_ = false;
  bool is_shutting_down_ = false;
  std::string others_obstacle_;  ///< Why another launcher has just given up.

  // Times count only while this launcher runs, so that its own pause makes nobody absent.
  Time last_advance_;
  Duration awake_{};
  Duration phase_since_{};
  Duration waiting_since_{};  ///< For an attempt to start, here or elsewhere.
  std::optional<Duration> plannable_since_;
  std::optional<Duration> lost_since_;
  Duration announced_at_{};
  std::vector<int> announced_unheard_;
};

}  // namespace landfall
