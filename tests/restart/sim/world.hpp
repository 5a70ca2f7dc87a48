#pragma once

#include <fmt/format.h>

#include <deque>
#include <functional>

#include "launcher/restart/attempt_agreement.hpp"
#include "program.hpp"

namespace restart_sim {

using landfall::kNever;
using landfall::LauncherPhase;
using landfall::Status;

inline constexpr Duration kSilence = std::chrono::seconds(3);
inline constexpr int kTwins = 3;

struct Message {
  Time due;
  std::shared_ptr<const Status> status;  ///< Null: the sender's machine refuses calls.
  landfall::Badge badge;
  landfall::LauncherId sender;
};

/// One direction of a TCP connection.
struct Link {
  std::deque<Message> queue;
  Time cut_until;
  Time data_cut_until;  ///< Of the ranks' network alone.
  Time wanted_until;    ///< Where there are followers, it carries nothing after this.
  Time opens_at;
  bool is_open = false;
};

struct Launcher {
  landfall::AttemptAgreement agreement;
  landfall::Ledger ledger;
  bool may_start_ranks = false;  ///< As node 0.
  Program* program = nullptr;    ///< While its ranks run here.
  bool is_replaced = false;      ///< A twin has booted, or begun an attempt, beside it.
  Time busy_at{};                ///< When it last had ranks, or else started.
  Time stuck_since = kNever;
  Time reaped_at = kNever;
  Time works_until = kNever;  ///< After the ranks have left.
  Time booted_at{};
  bool was_caught_up = false;
  landfall::LauncherId heir{};  ///< It has taken the pieces, though its answer may be lost.
  std::map<std::pair<int, int>, landfall::LauncherId> occupants{};  ///< By machine and node rank.
};

struct Machine {
  int rank = 0;
  landfall::Vote record{};  ///< It outlives a launcher, but not a reboot.
  // These are on its disk.
  landfall::Vote vote_on_disk{};
  landfall::RunTrace trace{};
  bool has_seen_checkpoint = false;
  bool has_dead_disk = false;
  bool vouches = false;
  bool is_slow = false;
  bool is_broken = false;  ///< Ranks fail on it as soon as they have joined.
  bool was_left = false;   ///< The job has stopped to move away from it.
  std::unique_ptr<Launcher> launcher;
  Time paused_until;
  Time boots_at = kNever;
  bool has_input = false;
  int run = 0;  ///< Which of the runs in turn its launcher belongs to.
};

struct Result {
  bool succeeded = false;
  int faults = 0;
  int attempts = 0;
  int smaller_attempts = 0;
};

enum class Theme {
  general,
  /// Launchers are also started again while the old ones live. Every launcher must end.
  twins,
  /// Only the data network fails, and the job must succeed with one restart for each fault.
  data,
  /// All coordinators are lost at once and for good, and the job must succeed on its spares.
  coordinators,
  /// Machines turn slow, or nodes do wherever they run, or the ranks hang. A spare may be broken.
  /// With an odd seed, any other fault may strike too.
  slow,
  /// All launchers are told to end, one group after another, and each is started again as it exits.
  /// The next group may get its signal before it has met any successor. The job must succeed.
  rolling,
};

/// Runs the launchers of one job, with faults drawn from `seed`. Throws Violation. In some
/// schedules each machine starts a second run as soon as its launcher has exited.
///
/// In the general theme, with an even seed a machine loses its memory only once the last loss has
/// been made good, and the job must succeed unless one does after the ranks have left. With an odd
/// seed anything may happen, and every launcher must end.
class World {
 public:
  /// With followers the job is larger, and has one to three standing coordinators. Without, every
  /// launcher is one. With shutdowns, half of the faults tell some launchers to end. With disks,
  /// most machines keep their notes through a reboot, many may be lost at once, half of the jobs
  /// have a folder, and statuses are encoded.
  World(Theme theme, bool has_followers, bool has_shutdowns, bool has_disks, std::uint64_t seed,
        bool traces);
  /// With disks: now and then one takes no more writes until its launcher ends.
  void let_disks_fail() { disks_fail_ = true; }
  /// Restarts are few, and the launchers hear of progress. The job may then fail for lack of one.
  void let_run_long();
  /// Lost machines may then stay away beyond the spares, and those that return must be used.
  void let_shrink() { rules_.slack = rules_.places - ((rules_.places + rules_.spares) / 2 + 1); }
  Result run();

 private:
  template <class... Values>
  void trace(fmt::format_string<Values...> text, Values&&... values) const {
    if (!traces_) return;
    fmt::print("{:8} ms  {}\n", now_.time_since_epoch() / std::chrono::milliseconds(1),
               fmt::format(text, std::forward<Values>(values)...));
  }

  Link& link(int from, int to) { return links_[from * count_ + to]; }
  /// The program outlasts all faults but the last, which may hit its end.
  std::uint64_t last_step() const { return faults_left_ > 1 ? UINT64_MAX : 3; }

  bool can_communicate(const Program& program);
  landfall::RunId run_id(const Machine& machine) const;
  void send(int from, const std::shared_ptr<const Status>& status);
  void send(int from, int to, const std::shared_ptr<const Status>& status);
  /// Opens and ends the links, as the launchers want them.
  void connect();
  void deliver(int index, int from, const Message& message);
  void boot(int index);
  void replace_twins_of(const Machine& machine);
  void run_machine(int index);
  /// Whether live launchers hold all pieces of a checkpoint that may be restored.
  bool is_checkpoint_held() const;
  /// Whether all launchers have had the time to hear each other, and to plan.
  bool is_calm() const;
  void probe(int index);
  void act_on_phase(int index, LauncherPhase before);
  void exit_launcher(int index);
  void judge_links(int index, const landfall::AttemptPlan& plan);
  void judge_limit(const Status& status, LauncherPhase before, const Judge& judge) const;
  void judge_size();
  void judge_loss(Launcher& launcher);
  void judge_catching_up(Launcher& launcher);
  void judge_calls(const Launcher& launcher) const;
  int newest_run_in(const Launcher& launcher);
  void run_ranks(Machine& machine);
  static void fail_ranks(Machine& machine, const std::string& cause);
  void lose_memory(int index, bool is_noticed);

  // In faults.cpp.
  /// Whether the last loss has been made good, and the next would leave enough who remember.
  bool may_lose_memory();
  /// Faults that come by chance almost never line up so: all of the job's own nodes reboot at once,
  /// while the spares that have taken over are paused.
  bool strike_outage();
  /// Starts a second launcher for a node rank, or parts all machines in two for a while.
  void strike_with_twins();
  /// Once the job runs again: a switch, a cable or one pair fails. If launchers can probe, a cable
  /// or a pair may stay dead where a spare can make up for it.
  void strike_data_network();
  void strike_coordinators();
  void strike();
  /// The launcher gets SIGTERM, reaps its ranks at once, and is killed after its next word.
  void announce_shutdown(int index);
  void cut(Time until, const std::function<bool(int, int)>& is_hit);

  // In slowness.cpp.
  /// The program that is making steps, or null.
  Program* running_program();
  void strike_with_slowness();
  void judge_slow_machines(const Program& program);
  void follow_pace(Machine& machine);

  // In shutdowns.cpp.
  bool has_leavers() const;
  void tell_to_end(int index);
  void strike_with_shutdowns();
  void strike_in_turn();
  void hand_on(int index);

  // In disks.cpp.
  landfall::AttemptRules rules_for_launcher();
  std::shared_ptr<const Status> as_received(const Status& status) const;
  void fail_to_write(Machine& machine);
  void write_to_disk(Machine& machine);
  void reboot(Machine& machine);
  void strike_most_machines();
  void judge_new_job(const landfall::AttemptPlan& plan) const;

  Theme theme_;
  bool has_followers_;
  bool has_shutdowns_;
  bool has_disks_;
  bool disks_fail_ = false;
  bool is_long_ = false;
  JobFolderModel folder_;
  Dice dice_;
  Dice outage_dice_;  ///< Its own, so that other schedules stay as they are.
  Dice vote_dice_;
  bool traces_;
  bool must_succeed_;
  bool reuses_id_;      ///< Both runs have one id. Only a finished run is then kept apart.
  bool has_probes_;     ///< No firewall keeps the launchers from probing the data network.
  bool vouches_truly_;  ///< With twins, the operator gives the word where it is true.
  landfall::JobLayout layout_;
  landfall::AttemptRules rules_;
  int count_;
  std::vector<Machine> machines_;
  std::vector<Link> links_;
  std::vector<Judge> judges_;               ///< By run.
  std::map<std::uint64_t, int> runs_;       ///< By incarnation.
  std::map<std::uint64_t, int> run_names_;  ///< By what the launchers call them.
  std::set<int> started_runs_;
  Contents contents_;
  std::map<std::uint64_t, Program> programs_;  ///< By their plan's tag.
  std::set<std::uint64_t> veterans_;           ///< The incarnations whose ranks have joined a job.
  std::set<std::uint64_t> informed_;  ///< Those that have heard a veteran, and of no ending.
  std::set<std::uint64_t> accepted_informed_;  ///< And have accepted a plan since.
  std::set<std::uint64_t> planned_;            ///< The members of all plans that any has started.
  /// Twins that have heard the job succeed or fail. A replaced launcher cannot make that untrue.
  std::set<std::uint64_t> told_of_outcome_;
  std::set<std::string> losses_;  ///< The last words that have called a checkpoint lost.
  /// By tag and incarnation, when each member of an attempt was last well.
  std::map<std::uint64_t, std::map<std::uint64_t, Time>> well_at_;
  std::map<std::uint64_t, int> sizes_;  ///< Of the attempts, by tag.
  std::set<int> slow_places_;
  std::set<int> unhelped_places_;  ///< They have moved, and the job has been slow ever since.
  int last_left_ = 0;              ///< The machine.
  std::vector<int> unrolled_;      ///< The machines that a rolling restart has yet to reach.
  bool has_hung_ = false;
  int faults_left_;
  int dead_cables_ = 0;
  Duration mean_gap_;
  double slow_share_;
  Duration work_;  ///< The most that ranks take after leaving.
  Time now_;
  Time next_fault_;
  Time calm_from_;
  Time whole_since_ = kNever;
  Time undersized_since_ = kNever;  ///< The job has run on fewer nodes than it could.
  bool is_new_job_ = false;
  bool was_user_told_ = false;     ///< A launcher has exited with an outcome, an error or a loss.
  bool has_lost_results_ = false;  ///< A member lost its memory after the ranks had left.
  bool ended_by_a_loss_ = false;   ///< A launcher ended for that, and for no other cause.
  Result result_;
};

}  // namespace restart_sim
