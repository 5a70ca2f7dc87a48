#pragma once

#include "launcher/restart/dead_links.hpp"
#include "launcher/restart/planner.hpp"
#include "launcher/restart/roster.hpp"

namespace landfall {

/// A shutdown signals all processes of a machine, or all machines, within this time.
inline constexpr Duration kShutdownSpread = std::chrono::seconds(1);

/// A launcher that may be replaced has killed its ranks this long after their job has failed.
inline constexpr Duration kTimeToFence = std::chrono::seconds(1);

/// Time for a launcher that is alive to be heard as it now is. The mesh makes an unanswered call
/// afresh after as long.
inline constexpr Duration kSettling = std::chrono::seconds(3);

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
  int slack = 0;  ///< How many of the places a later attempt may do without.

  int least_places() const { return places - slack; }
  JobSize size() const { return {places, spares, slack}; }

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

/// What all parts of an AttemptAgreement share: the launchers, the plan, the phase and the time.
struct LauncherState {
  void pass_time(Time now);
  int launchers() const { return rules.places + rules.spares; }
  int plan_size() const { return static_cast<int>(plan.members.size()); }
  /// In the plan, or -1.
  int place_of(const LauncherId& id) const;

  void enter(LauncherPhase phase);
  void clear_outlook();
  void end(LauncherPhase phase, const std::string& cause);
  void leave_with(const LastWords& words);
  void abandon_plan();
  void note_failure(const std::string& cause);
  void note_input(const InputDigest& input);
  /// The time until now does not count towards giving up.
  void hold_wait() { waiting_since = held_at.emplace(awake); }

  void join_run(std::uint64_t run, const std::shared_ptr<const Roll>& roll);
  void vote_in(std::uint64_t run);
  bool knows_of_a_run() const;

  /// As in Prospect, once the obstacle has lasted for a while.
  std::string advice() const;
  void set_advice(const std::string& advice, bool is_outage);

  bool is_heard_by_others(const Member& member) const;
  Launchers list_unheard_members() const;
  bool may_the_unheard_go_on() const;

  AttemptRules rules;
  Roster roster;
  Time last_advance;
  Status& self = roster.own();
  AttemptPlan plan{};                    ///< The last that it has accepted.
  std::vector<int> places{};             ///< In the plan, by launcher.
  std::vector<AttemptPlan> abandoned{};  ///< Accepted since the last start, and given up.
  std::vector<Member> last_members{};    ///< Of the last attempt that started here.
  /// By incarnation, the last attempt that each shared with this launcher, unless it is proved
  /// dead.
  std::map<std::uint64_t, std::uint32_t> holders{};
  std::uint32_t member_since = 0;  ///< It was in every attempt from this ballot to its last.
  RankProgress progress = RankProgress::forming;
  bool has_news = true;
  bool job_has_failed = false;
  std::uint64_t outlooks = 0;  ///< Counts the calls of clear_outlook().

  // Times count only while this launcher runs, so that its own pause makes nobody absent.
  Duration awake{};
  Duration phase_since{};
  Duration waiting_since{};  ///< For an attempt to start, or for news of its end.
  std::optional<Duration> held_at{};
  Duration advised_since{};
  std::optional<Duration> outage_since{};  ///< Of a network, which it waits out without a limit.
};

/// Gives a part short names for what it reads most.
class AgreementPart {
 protected:
  explicit AgreementPart(LauncherState& state) : state_(state) {}

  LauncherState& state_;
  const AttemptRules& rules_ = state_.rules;
  Roster& roster_ = state_.roster;
  Status& self_ = state_.self;
  AttemptPlan& plan_ = state_.plan;
};

}  // namespace landfall
