#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "launcher/restart/dead_links.hpp"
#include "launcher/restart/planner.hpp"
#include "launcher/restart/roster.hpp"
#include "launcher/run_id.hpp"

namespace landfall {

/// A shutdown signals all processes of a machine, or all machines, within this time.
inline constexpr Duration kShutdownSpread = std::chrono::seconds(1);

/// A launcher that may be replaced has killed its ranks this long after their job has failed.
inline constexpr Duration kTimeToFence = std::chrono::seconds(1);

struct AttemptRules {
  int places = 1;
  int spares = 0;
  int max_restarts = 0;
  Duration silence{};   ///< After this a launcher counts as absent.
  Duration patience{};  ///< How long to wait for those that an attempt needs.
  /// Engines use the ports of --port, so a firewall may pass them and drop the launchers' probes.
  bool has_fixed_ports = false;
  bool has_disk = false;    ///< The job goes on from --checkpoint-dir if its memory is lost.
  Duration step_timeout{};  ///< 0 for none.
  /// The standing ones. One is enough to restart, and the loss of a quarter of the ranks in a row
  /// leaves two. In a small job followers would save too little.
  int coordinators = places + spares <= 6 ? places + spares : 3;

  Succession succession() const { return {places + spares, coordinators, places}; }
};

/// What an attempt has left on this machine.
struct Reaping {
  Checkpoint stored;  ///< As in History, or nothing.
  std::vector<Holding> holdings;
  std::string cause{};  ///< What has become known about a failure by now.
  int blamed_place = -1;
  int short_place = -1;          ///< Its lack of memory made the ranks here give up.
  bool ranks_have_left = false;  ///< In good order, and their run was not cut short.
  bool has_stopped = false;      ///< A job has, of its own accord.
  bool have_started = true;
  bool have_joined = true;   ///< Any of them has joined a Job.
  bool saw_silence = false;  ///< Their error was that some node went unheard.
  bool have_stopped_to_move = false;
  bool asked_to_move = false;  ///< This launcher was one that made them.
};

enum class HeirAnswer { has_more, has_all, refuses };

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
/// The agreement_*.cpp files hold the methods for runs, for planning, for a running attempt and
/// its pace, for followers, for launchers that leave, and for what they leave behind.
class AttemptAgreement {
 public:
  AttemptAgreement(const AttemptRules& rules, const Credentials& credentials, RunId run_id,
                   Time now);

  /// Statuses of one sender come in order, and were made after this launcher started.
  void receive(Status status);
  /// A launcher with another run id has been turned away.
  void note_outsider(const Badge& outsider);
  /// Its machine says that its process is no more.
  void note_dead(const LauncherId& id);
  /// A successor has its address. That is no proof of its death, since machines can be copied.
  void note_displaced(const LauncherId& id) { roster_.dismiss(id); }
  /// As in Status.
  void note_lost_name() { self_.has_lost_name = true; }
  /// Only of the vote with the id that it has now.
  void note_recorded(const Vote& vote);
  /// The vote cannot be recorded, and no rank runs here. Returns whether the job can go on all the
  /// same. If the vote has a new id then, it must not be written to the disk.
  bool do_without_disk();
  /// The whole job is to end.
  void note_interrupt(const std::string& cause);
  /// About the probe_targets() since the last receive().
  void note_data_network(ProbeResults results);

  // About the attempt here, while the phase is `running` or `ending`.
  void note_progress(RankProgress progress) { progress_ = progress; }
  /// `steps` grows with each step of any rank here.
  void note_pace(std::uint64_t steps, double steps_per_second);
  /// This time does not count towards --step-timeout.
  void note_suspension() { stepped_at_ = awake_; }
  /// Whether the job should leave this machine at its next checkpoint, if the machine is slow.
  bool may_move() const;
  /// As in Outlook.
  const std::vector<int>& spares() const;
  void note_input(const InputDigest& input);
  /// A rank here has stored its piece of that.
  void note_stored(const Checkpoint& stored);
  /// On node 0: whether another attempt here would get the same standard input.
  void note_repeatable_input(bool is_repeatable) { is_input_repeatable_ = is_repeatable; }
  void note_failure(const std::string& cause);
  /// Its processes are all gone.
  void note_reaped(Reaping reaping);

  /// This machine is going away. The launcher leaves once its ranks are gone and an heir has its
  /// pieces, and the others go on.
  void note_shutdown();
  /// The launcher that is to get this one's pieces now.
  std::optional<LauncherId> heir() const;
  void note_answer(HeirAnswer answer);
  bool may_inherit_from(const LauncherId& id) const;
  /// All pieces of that launcher have come, and are among these.
  void note_inheritance(const LauncherId& from, std::vector<Holding> holdings);
  /// Once it has left with no heir, and heard of nobody who stays: the checkpoint, if there is one.
  const Checkpoint& last_checkpoint() const { return last_checkpoint_; }

  void advance(Time now);
  Time deadline() const;
  /// The status, if it has changed or a heartbeat is due.
  const Status* take_announcement();

  const Status& status() const { return self_; }
  /// The plan that this launcher accepted last.
  const AttemptPlan& plan() const { return plan_; }
  /// Whether any failure of the current attempt can lead to another.
  bool may_restart() const;
  /// The same, or else whether this attempt may turn out to have used no restart.
  bool may_run_again() const;
  /// Whether another attempt could begin without this launcher's knowledge, if this one failed.
  bool may_be_replaced() const;
  bool is_replaced() const { return self_.newest_ballot > plan_.ballot; }
  /// Whether the ranks of all earlier attempts are gone, or have had the time to be killed.
  bool are_old_ranks_gone() const;
  /// Whether any restart would have needed a launcher that has been heard within that time.
  bool has_heard_enough_within(Duration time) const;
  /// Whether the launcher may exit. It stays until the others know how the job has ended.
  bool is_over() const;
  /// Once it is over: whether the others may go on, and so need its vote from a successor.
  bool may_have_successor() const;
  /// Once it is over: whether a later launcher with this run id may need status().trace.
  bool leaves_trace() const;
  /// Whether it has left so that a run with a checkpoint would not begin afresh.
  bool has_refused_lost_run() const;
  /// Whether a plan or its ranks may be waiting for the vote to be recorded.
  bool is_record_awaited() const;
  /// Whether attempts have waited too long for the vote to be recorded.
  bool has_hung_disk() const;
  /// What launchers with other run ids are told of this run.
  Badge::Stage stage() const;
  /// Whether this launcher has no part in the run, and should leave its node rank to a twin.
  bool gives_way() const;
  /// Whether it has returned without the --checkpoint-dir that all launchers of its run were given.
  bool lacks_the_disk() const;
  const Wanted& wanted() const { return roster_.wanted(); }
  /// Whether an abridged status is all that this launcher needs.
  bool is_follower(const LauncherId& id) const;
  /// The same may be listed several times.
  std::vector<ProbeTarget> probe_targets() const;
  /// Whether all members of the running attempt know who votes on the next. Until then, the loss of
  /// one may leave too few votes, so the ranks wait.
  bool has_settled_votes() const;
  /// As in Prospect, once the obstacle has lasted for a while.
  std::string advice() const;
  /// Whether it waits out an outage of a network, which it does without a limit.
  bool awaits_data_network() const { return outage_since_.has_value(); }

 private:
  /// Time for a launcher that is alive to be heard as it now is. The mesh makes an unanswered call
  /// afresh after as long.
  static constexpr Duration kSettling = std::chrono::seconds(3);

  /// A launcher of another run.
  struct Outsider {
    Badge badge;
    Duration heard_at{};
  };

  /// The last word of another launcher, which has given up.
  struct Quitter {
    LastWords words;
    Duration heard_at{};
  };

  /// What this launcher has heard of an attempt.
  struct Sighting {
    Duration ran_at{};
    bool saw_silence = false;
    bool lacked_guides = false;  ///< Nobody may know which of its members are unheard.
  };

  /// This launcher's vote is lent to a plan.
  struct Loan {
    AttemptPlan plan;
    std::uint32_t started_before = 0;  ///< As in Vote.
  };

  int launchers() const { return rules_.places + rules_.spares; }
  /// In the plan, or -1.
  int place_of(const LauncherId& id) const;
  bool turn_away(const Status& status);
  void forget_predecessors(const Status& newcomer);
  void join_run(std::uint64_t run, const std::shared_ptr<const Roll>& roll);
  void vote_in(std::uint64_t run);
  void inform_successor();
  void remember_run(const Status& peer);
  bool knows_of_a_run() const;
  void note_fate(const Status& status);
  void pardon_leavers();
  void note_quitter(const Status& peer);
  void tell_who_knows();
  void heed_ending(const Status& peer, bool knew_it);
  void enter(LauncherPhase phase);
  void forget_prospects();
  void end(LauncherPhase phase, const std::string& cause);
  void leave_with(const LastWords& words);

  void step();
  void hold_wait() { waiting_since_ = held_at_.emplace(awake_); }
  void set_advice(const std::string& advice, bool is_outage);
  bool awaits_silence_limit() const;
  bool may_yet_follow_quitter() const;
  void wait_as_idle();
  void excuse_attempt();
  bool may_have_an_excuse() const;
  bool may_yet_be_excused();
  bool is_heard_by_others(const Member& member) const;
  const Badge* overtaker() const;
  bool is_left_over() const;
  bool accept_a_proposal();
  void accept(const AttemptPlan& plan);
  void lend_vote(const AttemptPlan& plan);
  void recall_vote();
  void catch_up();
  void try_to_plan(const Launchers& idle, bool others_are_busy);
  bool are_all_members_dead(const Launchers& idle) const;
  void do_without_memory(Prospect& loss, const Launchers& idle);
  bool may_yet_improve(const AttemptPlan& plan, const Launchers& idle) const;
  std::vector<int> unmet_spares() const;
  void wait_or_give_up(const Prospect& prospect, const Launchers& idle, bool others_are_busy);
  bool is_certain(const Prospect& loss) const;
  void propose(AttemptPlan plan, const Launchers& idle);
  bool has_open_proposal();
  void give_up(LastWords words);
  bool give_up_if_unagreed();
  std::vector<int> list_the_vanished() const;
  bool may_the_unheard_go_on() const;
  LastWords explain(const Prospect& prospect) const;
  void await_members();
  void record_start(AttemptPlan plan);
  Trouble find_trouble() const;
  void watch_attempt();
  bool have_all_members_the_roll() const;
  void keep_roll();
  void await_outcome();
  std::string trouble_with(int place) const;

  void wait_as_follower();
  bool has_guide_in_attempt() const;
  const Status* find_baffled_guide() const;
  void introduce_newcomers();
  bool is_introduced_by(const Status& node_0) const;
  bool survey(const std::optional<AttemptPlan>& plan, const Launchers& idle);

  Launchers list_stayers() const;
  bool hears_a_leaver() const;
  bool hears_a_member_that_stays() const;
  bool is_cancelled() const;
  void judge_whether_all_leave();
  void offer_heirs();
  void choose_heir();
  bool runs_without_this_one() const;
  bool hears_that_all_leave() const;
  void give_up_checkpoint();
  void wait_to_leave();
  Voters list_proxies() const;

  void hear_trace(const RunTrace& other);
  void follow_refusal(const Status& peer);
  void keep_trace();
  void await_records();
  const Roll& roll_in_use() const;
  bool is_old_record_enough() const;
  bool are_recorded_votes_enough() const;
  void spare_followers();
  void renounce_vote();
  bool has_disk(const Launchers& idle) const;
  void heed_traces(Prospect& first) const;

  void list_spares();
  void judge_moves();
  std::vector<const Status*> list_unheard_members() const;
  bool is_moving() const;
  void await_parted_members(Prospect& prospect) const;
  bool is_long_unheard(const Member& member) const;
  void watch_steps();

  void watch_fence();
  std::uint32_t find_oldest_ranks() const;

  Duration heartbeat_period() const;

  AttemptRules rules_;
  RunId run_id_;
  Roster roster_;
  Status& self_;
  AttemptPlan plan_;
  std::vector<int> places_;             ///< In the plan, by launcher.
  std::vector<AttemptPlan> abandoned_;  ///< Accepted since the last start, and given up.
  std::vector<Member> last_members_;    ///< Of the last attempt that started here.
  std::map<int, Outsider> outsiders_;   ///< By launcher, unless one of this run has followed.
  std::uint64_t ended_run_ = 0;         ///< An earlier run, whose end this launcher has overheard.
  /// By incarnation, the last attempt that each shared with this launcher, unless it is proved
  /// dead.
  std::map<std::uint64_t, std::uint32_t> holders_;
  std::uint32_t member_since_ = 0;  ///< It was in every attempt from this ballot to its last.
  /// The members of the attempt with this ballot have since accepted plans only all together.
  std::uint32_t same_members_since_ = 0;
  std::uint32_t renounced_at_ = 0;  ///< Its ballot when it gave up its vote.
  Vote on_disk_;
  bool has_lost_disk_ = false;
  std::uint64_t steps_ = 0;
  double pace_ = 0;       ///< In steps a second.
  double best_pace_ = 0;  ///< Since its node last moved.
  RankProgress progress_ = RankProgress::forming;
  bool has_news_ = true;
  bool job_has_failed_ = false;
  bool has_stopped_to_move_ = false;  ///< In the attempt of the history.
  bool leaves_with_all_ = false;
  bool saw_first_attempt_ = false;  ///< Otherwise it may not know of launchers that were lost.
  bool is_input_repeatable_ = true;
  bool was_cut_ = false;  ///< In this wait, holders have been missing or the data network down.
  bool have_ranks_started_ = false;  ///< Here, in the attempt of the history.
  std::uint64_t offers_ = 0;         ///< Counts its proposals of plans that it has no place in.
  std::uint64_t finished_survey_ = 0;
  std::optional<Duration> outage_since_;
  std::optional<Quitter> quitter_;
  std::optional<Loan> loan_;
  Incarnations answering_;  ///< As in ProbeResults.
  Checkpoint last_checkpoint_;
  Prospect last_prospect_;  ///< From before any launcher gave up on this wait.

  // Times count only while this launcher runs, so that its own pause makes nobody absent.
  Time last_advance_;
  Duration awake_{};
  Duration phase_since_{};
  Duration waiting_since_{};  ///< For an attempt to start, or for news of its end.
  std::optional<Duration> held_at_;
  std::optional<Duration> other_run_at_;
  Duration recorded_at_{};
  Duration record_awaited_at_{};
  Duration offered_at_{};
  Duration stepped_at_{};
  std::map<std::uint32_t, Sighting> sightings_;  ///< By ballot.
  std::optional<Duration> paced_since_;          ///< When this attempt first had a pace.
  Duration told_to_end_at_{};
  Duration stayer_seen_at_{};
  Duration heir_wanted_at_{};  ///< When it last heard of any launcher with pieces to hand on.
  Duration heir_seen_at_{};    ///< When an heir was last chosen, given up, or heard to take more.
  Duration handed_at_{};       ///< Only the last of these.
  std::optional<Duration> plannable_since_;
  std::optional<Duration> lost_since_;
  Duration advised_since_{};
  std::optional<Duration> excused_since_;  ///< The ranks here have formed no Job since.
  Duration announced_at_{};
  Incarnations announced_heard_;
};

}  // namespace landfall
