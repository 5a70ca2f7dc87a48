#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "launcher/restart/planner.hpp"
#include "launcher/run_id.hpp"

namespace landfall {

struct AttemptRules {
  int places = 1;
  int spares = 0;
  int max_restarts = 0;
  Duration silence{};   ///< After this a launcher counts as absent.
  Duration patience{};  ///< How long to wait for those that an attempt needs.
  /// Engines use the ports of --port, so a firewall may pass them and drop the launchers' probes.
  bool has_fixed_ports = false;
  bool has_disk = false;  ///< The job goes on from --checkpoint-dir if its memory is lost.
};

/// What an attempt has left on this machine.
struct Reaping {
  Checkpoint stored;  ///< As in History, or nothing.
  std::vector<Holding> holdings;
  std::string cause{};  ///< What has become known about a failure by now.
  int blamed_place = -1;
  int short_place = -1;          ///< Its lack of memory made the ranks here give up.
  bool ranks_have_left = false;  ///< All of them left the job in good order.
  bool have_started = true;
  bool have_joined = true;   ///< Any of them has joined a Job.
  bool saw_silence = false;  ///< Their error was that some node went unheard.
};

/// Who a launcher is, as it starts.
struct Credentials {
  int launcher = 0;
  std::uint64_t incarnation = 0;
  Vote inherited{};      ///< From a predecessor that is proved dead.
  bool vouches = false;  ///< As in Status.
};

/// How far the ranks on this machine are.
enum class RankProgress {
  forming,  ///< Some have yet to join a Job.
  joined,   ///< Each is in a Job or has left it. Engines judge silence, and allow for congestion.
  left,     ///< All have left, and need no other node unless they form another Job.
};

/// One launcher's part in deciding who runs each attempt, and from which checkpoint. It owns no
/// socket and reads no clock.
///
/// Every launcher tells all others its Status. Any idle one may propose a plan. A member accepts it
/// only if it is still as the plan's author saw it, and starts its ranks once all members have.
///
/// Each other process is heard on a line, as in Mesh, so twins are both heard.
///
/// An attempt has succeeded if all its members have. Another may follow only once a member is known
/// to have failed before its ranks left, so no launcher restarts what another takes for finished.
///
/// The owner passes on what has happened, calls advance(), acts on status().phase, records
/// status().vote, and then sends take_announcement() to every launcher that it can reach.
///
/// The agreement_*.cpp files hold the methods for runs, for planning, and for a running attempt.
class AttemptAgreement {
 public:
  AttemptAgreement(const AttemptRules& rules, const Credentials& credentials, RunId run_id,
                   Time now);

  /// Statuses of one sender come in order, and were made after this launcher started.
  void receive(int line, Status status);
  /// A launcher with another run id has been turned away.
  void note_outsider(const Badge& outsider);
  /// Its machine says that its process is no more.
  void note_gone(int line);
  /// The whole job is to end.
  void note_interrupt(const std::string& cause);
  /// This machine is going away. The launcher leaves once its ranks are gone, and the others go on.
  void note_shutdown();
  /// As in Status.
  void note_data_network(std::uint32_t address, std::uint16_t port, Incarnations unreachable,
                         Incarnations doubtful = {});

  // About the attempt here, while the phase is `running` or `ending`.
  void note_progress(RankProgress progress) { progress_ = progress; }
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
  /// Whether the launcher may exit. It stays until the others know how the job has ended.
  bool is_over() const;
  /// Once it is over: whether the others may go on, and so need its vote from a successor.
  bool may_have_successor() const;
  /// What launchers with other run ids are told of this run.
  Badge::Stage stage() const;
  /// Whether it is heard, and not turned away.
  bool is_present(int line) const;
  /// Whether this launcher has no part in the run, and should leave its node rank to a twin.
  bool gives_way() const;
  /// The last that was heard, or an empty one.
  const Status& status_of(int line) const;
  /// Where it is heard, or else the first line of its launcher.
  int line_of(const Member& member) const;
  /// Whether all members of the running attempt know who votes on the next. Until then, the loss of
  /// one may leave too few votes, so the ranks wait.
  bool has_settled_votes() const;
  /// As in Prospect, once the obstacle has lasted for a while.
  std::string advice() const;
  /// Whether it waits out an outage of the data network, which it does without a limit.
  bool awaits_data_network() const { return outage_since_.has_value(); }

 private:
  /// Time for a launcher that is alive to be heard as it now is.
  static constexpr Duration kSettling = std::chrono::seconds(3);
  /// A shorter cut can reach the silence limit, with a heartbeat's period and the new call after
  /// it.
  static constexpr Duration kCallingAgain = std::chrono::seconds(2);

  /// What has become of a member's ranks in the current attempt.
  enum class Fate { unknown, succeeded, failed_after_leaving, broken };

  struct Peer {
    std::optional<Status> status;
    Duration heard_at{};
    bool is_gone = false;
    // These three are kept in a launcher's first line.
    std::optional<Badge> outsider;  ///< The last with its number, if none of this run has followed.
    Duration outsider_heard_at{};
    Fate fate = Fate::unknown;
  };

  /// The last word of another launcher, which has given up.
  struct Quitter {
    std::string cause;
    bool is_in_doubt = false;
    Duration heard_at{};
  };

  /// This launcher's vote is lent to a plan.
  struct Loan {
    AttemptPlan plan;
    std::uint32_t started_before = 0;  ///< As in Vote.
  };

  int launchers() const { return rules_.places + rules_.spares; }
  int best_line(int launcher) const;
  const Status& status_of(const Member& member) const;
  bool is_gone(const Member& member) const;
  bool is_silent(const Peer& peer) const;
  bool turn_away(Peer& peer, const Status& status);
  void forget_predecessors(const Status& newcomer);
  void join_run(std::uint64_t run, const Roll& roll);
  void vote_in(std::uint64_t run);
  void remember_run(const Status& peer);
  void note_fate(const Status& status);
  void note_quitter(const Status& peer);
  void heed_ending(const Status& peer, bool knew_it);
  void enter(LauncherPhase phase);
  void forget_prospects();
  void end(LauncherPhase phase, const std::string& cause);

  void step();
  bool awaits_silence_limit() const;
  bool may_yet_follow_quitter() const;
  void wait_as_idle();
  void excuse_attempt();
  bool may_yet_be_excused();
  bool is_heard_by_others(const Member& member) const;
  const Badge* outsider_at(int launcher) const;
  const Badge* overtaker() const;
  bool is_left_over() const;
  bool accept_a_proposal();
  void accept(const AttemptPlan& plan);
  void lend_vote(const AttemptPlan& plan);
  void recall_vote();
  void catch_up();
  void try_to_plan(const std::vector<const Status*>& idle, bool others_are_busy);
  std::vector<int> unmet_spares() const;
  void wait_or_give_up(const Prospect& prospect, bool others_are_busy);
  bool is_certain(const Prospect& loss) const;
  void propose(AttemptPlan plan, const std::vector<const Status*>& idle);
  void give_up(std::string obstacle);
  std::vector<int> list_the_vanished() const;
  void give_up_waiting(const std::string& obstacle);
  bool may_the_unheard_go_on() const;
  void give_up_after_loss(const std::string& loss);
  void await_members();
  void record_start(AttemptPlan plan);
  void watch_attempt();
  bool have_all_members_the_roll() const;
  void keep_roll();
  void await_outcome();
  std::string trouble_with(int place) const;
  void list_the_heard();
  Duration heartbeat_period() const;

  AttemptRules rules_;
  RunId run_id_;
  Status self_;
  AttemptPlan plan_;
  std::vector<AttemptPlan> abandoned_;  ///< Accepted since the last start, and given up.
  std::vector<Member> last_members_;    ///< Of the last attempt that started here.
  std::vector<Peer> peers_;             ///< By line.
  std::uint64_t ended_run_ = 0;         ///< An earlier run, whose end this launcher has overheard.
  /// By incarnation, the last attempt that each shared with this launcher, unless it is proved
  /// dead.
  std::map<std::uint64_t, std::uint32_t> holders_;
  RankProgress progress_ = RankProgress::forming;
  bool has_news_ = true;
  bool job_has_failed_ = false;
  bool have_ranks_started_ = false;  ///< Here, in the attempt of the history.
  bool is_trial_ = false;            ///< The plan was accepted across a link that seemed dead.
  std::optional<Duration> outage_since_;
  std::optional<Quitter> quitter_;
  std::optional<Loan> loan_;
  std::string advice_;
  Prospect last_prospect_;  ///< From before any launcher gave up on this wait.

  // Times count only while this launcher runs, so that its own pause makes nobody absent.
  Time last_advance_;
  Duration awake_{};
  Duration phase_since_{};
  Duration waiting_since_{};  ///< For an attempt to start, or for news of its end.
  std::optional<Duration> plannable_since_;
  std::optional<Duration> lost_since_;
  Duration advised_since_{};
  std::optional<Duration> excused_since_;  ///< The ranks here have formed no Job since.
  Duration announced_at_{};
  Incarnations announced_heard_;
};

}  // namespace landfall
