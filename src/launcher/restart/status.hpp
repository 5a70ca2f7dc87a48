#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ip_address.hpp"
#include "launcher/restart/coordinators.hpp"
#include "launcher/restart/roll.hpp"

// What the launchers of a job that may restart tell each other. A launcher's number is its
// --node-rank. Twins share that, so a process is known by its incarnation. A place is one of the
// job's nodes, which any launcher may run.

namespace landfall {

/// Names checkpoints and orders them. The default is before all.
struct CheckpointId {
  std::uint32_t ballot = 0;    ///< Of the attempt that made it.
  std::uint64_t sequence = 0;  ///< Within that attempt, over all its Jobs.
  std::uint64_t job = 0;       ///< Keeps apart those that two Jobs make at once.

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
  auto operator<=>(const CheckpointId&) const = default;
};

/// The Job that made a checkpoint.
struct Owner {
  std::string name{};
  std::uint64_t programs = 0;  ///< A hash of the names and builds of its ranks' programs.
  std::uint64_t commands = 0;  ///< A hash of their command lines.
  // The same of rank 0 alone, to compare Jobs of different sizes.
  std::uint64_t first_program = 0;
  std::uint64_t first_command = 0;
};

/// What a launcher has seen since a checkpoint was made. Each member only grows.
struct Sequel {
  bool has_left = false;   ///< The checkpoint's Job has finished.
  bool is_passed = false;  ///< Another Job has joined since the checkpoint's own finished.
  bool is_shared = false;  ///< A second Job may ask by its name, so none may restore it.

  void merge(const Sequel& other) {
    has_left |= other.has_left;
    is_passed |= other.is_passed;
    is_shared |= other.is_shared;
  }
};

struct Checkpoint {
  CheckpointId id;
  std::uint64_t step = 0;
  Owner owner{};
  /// Hashes of all names that have had a checkpoint in the run, this one's included.
  std::set<std::uint64_t> names{};
  Sequel sequel{};
  /// A restore confirms its pieces anew. This is the checkpoint that first had them, if another
  /// did.
  CheckpointId copy_of{};
  bool has_folder = false;  ///< Its Job keeps copies on disk, perhaps by its script's choice.
  int shortfall = 0;        ///< Its attempt had so many places fewer than the job.

  bool exists() const { return id.ballot != 0; }
  /// Checkpoints of one origin have the same bytes, so a restore may mix their pieces.
  const CheckpointId& origin() const { return copy_of.ballot != 0 ? copy_of : id; }
};

/// What one launcher holds of a checkpoint and its copies.
struct Holding {
  CheckpointId origin;
  int own_place = 0;        ///< Whose own pieces it has stored last.
  std::vector<int> places;  ///< Those whose pieces are all here.
};

/// What rank 0 may have read of its standard input. The greater tells more.
struct InputDigest {
  std::uint64_t bytes = 0;
  bool has_ended = false;
  std::uint64_t hash = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
  auto operator<=>(const InputDigest&) const = default;
};

/// How far a run has come. Each member only grows.
struct Headway {
  /// Of the furthest confirmed checkpoint: how many jobs have had one, and its step. Fortran's may
  /// be negative.
  std::pair<std::uint64_t, std::int64_t> furthest{};
  int forgiven = 0;  ///< The restarts before it, which no longer count.
  /// By the hash of its name, the last attempt in which a Job has confirmed a checkpoint that no
  /// launcher holds, since that Job had only some of the ranks. Then its Owner::first_program.
  std::map<std::uint64_t, std::pair<std::uint32_t, std::uint64_t>> unheld{};
  /// By the same, the Owner::first_program of the first Job that has asked for a checkpoint.
  std::map<std::uint64_t, std::uint64_t> programs{};

  /// The first checkpoint only sets the mark, since it may be of the start or from the disk.
  bool is_passed_by(const Checkpoint& checkpoint) const {
    return furthest.first != 0 && mark_of(checkpoint) > furthest;
  }
  void merge(const Headway& other) {
    furthest = std::max(furthest, other.furthest);
    forgiven = std::max(forgiven, other.forgiven);
    programs.insert(other.programs.begin(), other.programs.end());
    for (const auto& [name, last] : other.unheld) unheld[name] = std::max(unheld[name], last);
  }
  static std::pair<std::uint64_t, std::int64_t> mark_of(const Checkpoint& checkpoint) {
    return {checkpoint.names.size(), static_cast<std::int64_t>(checkpoint.step)};
  }
};

/// A launcher as a plan's author saw it. If it has changed since, it refuses the plan.
struct Member {
  int launcher = 0;
  std::uint64_t incarnation = 0;
  std::uint32_t ballot = 0;

  LauncherId id() const { return {launcher, incarnation}; }
};

using Incarnations = std::vector<std::uint64_t>;

/// By launcher, how many attempts failed on its machine.
using Faults = std::map<int, int>;
/// One fault is most often the program's, and moving a node costs a transfer of its checkpoint.
inline constexpr int kFaultsOfABadMachine = 2;

inline bool is_bad(const Faults& faults, int launcher) {
  return faults.contains(launcher) && faults.at(launcher) >= kFaultsOfABadMachine;
}

/// By place, the job's steps a second as that node last left a slow machine.
using Paces = std::map<int, double>;

/// The move or growth that has led to an attempt. It is undone if that fails before its first
/// checkpoint.
struct Move {
  int from = -1;        ///< The slow launcher, or -1 if the job has not left one.
  std::vector<int> to;  ///< The launchers that are new in the attempt.

  bool exists() const { return from >= 0 || !to.empty(); }
};

/// A proposed attempt.
struct AttemptPlan {
  std::uint64_t run = 0;  ///< Tells this job from a later one that reuses its run id.
  std::uint32_t ballot = 0;
  std::uint32_t follows = 0;  ///< The ballot of the attempt before it.
  std::uint64_t tag = 0;      ///< Rival plans may share a ballot, but not this.
  bool is_first = false;
  bool is_retry = false;  ///< It follows an attempt that is excused.
  bool is_trial = false;  ///< It runs across links that the probes take for dead.
  int restarts = 0;
  Headway headway;
  std::vector<Member> members;  ///< By place.
  std::vector<Member> lenders;  ///< They run no ranks, and lend the votes that the members lack.
  Roll roll;
  Checkpoint base;  ///< What the ranks restore.
  InputDigest input;
  Faults faults;  ///< Of the attempts before it.
  Paces paces;
  Move move;
  /// The job would rather be smaller than run on these launchers. Only with slack.
  std::set<int> barred;
  std::string news;  ///< The cause of the restart, and who replaces whom.

  bool has_member(std::uint64_t incarnation) const {
    return std::ranges::count(members, incarnation, &Member::incarnation) > 0;
  }
};

/// The place of that launcher in the plan, or -1.
int place_in(const AttemptPlan& plan, int launcher);

/// The last attempt that a launcher knows all members, itself included, to have accepted.
struct History {
  std::uint32_t ballot = 0;
  std::uint64_t tag = 0;
  int restarts = 0;
  int place = -1;
  /// The newest checkpoint that the attempt's ranks here stored in full, or else its base. No newer
  /// one can have been confirmed in it. Meaningful once the launcher is idle.
  Checkpoint stored;
  Faults faults{};               ///< Of the attempts before it.
  bool has_succeeded = false;    ///< The ranks here exited with 0, before any failure.
  bool ranks_have_left = false;  ///< As in Reaping.
  bool has_stopped = false;      ///< The same.
  int blamed_launcher = -1;
  int short_launcher = -1;  ///< Its lack of memory made the ranks here give up.
  /// No rank was started, or those here could not reach the others to form a Job. So the next
  /// attempt is no restart.
  bool is_excused = false;
  bool saw_silence = false;  ///< As in Reaping.
  bool was_slow = false;     ///< The ranks stopped so that the job could leave this machine.
  double pace = 0;           ///< The steps a second until then.
  Paces paces{};             ///< Of the attempts before it.
  Move move{};
  int shortfall = 0;        ///< As in Checkpoint.
  std::set<int> barred{};   ///< As in its plan.
  std::set<int> invited{};  ///< On node 0. The ranks stopped so that the job could grow by these.
  /// It was on trial, and had the last restart. So the next attempt is larger, and no restart.
  bool was_too_small = false;

  /// Whether the job has shrunk, and has yet to show by a restore that it can run on so few nodes.
  bool is_size_on_trial(const Checkpoint& newest) const {
    return shortfall > newest.shortfall && !newest.sequel.has_left &&
           (newest.exists() || !newest.names.empty());
  }

  /// Whether a failure now undoes a move. A restore is no new checkpoint.
  bool would_undo_move(const Checkpoint& newest) const {
    return move.exists() && newest.exists() && newest.origin().ballot < ballot;
  }
};

enum class LauncherPhase {
  idle,      ///< No process runs here. A spare, or between attempts.
  accepted,  ///< Waits for the plan's other members to accept it.
  running,
  ending,  ///< The attempt has failed, and its processes are being ended.
  done,    ///< The ranks here have succeeded, or failed after leaving. The others decide the rest.
  // The launcher exits.
  succeeded,
  failed,
  left,  ///< It gave up, or was told to leave. The job may go on without it.
};

inline bool is_final(LauncherPhase phase) { return phase >= LauncherPhase::succeeded; }
inline bool has_outcome(LauncherPhase phase) {
  return phase == LauncherPhase::succeeded || phase == LauncherPhase::failed;
}

/// How far the ranks on one machine are.
enum class RankProgress {
  forming,  ///< Some have yet to join a Job.
  joined,   ///< Each is in a Job or has left it, and some are in one or in MPI. Silence is not
            ///< judged here: engines and the watch on MPI do that, and allow for congestion.
  left,     ///< All have left, and need no other node unless they form another Job.
};

/// Something that is wrong with a member, and ends the other ranks unless they are too far on.
struct Trouble {
  std::string cause;
  RankProgress ends_up_to = RankProgress::forming;
};

/// Why a launcher gives up.
struct LastWords {
  std::string cause;
  bool is_in_doubt = false;
};

/// Where a launcher answers a DataProbe. The port is in network byte order.
struct ProbeTarget {
  enum class Kind {
    connected,  ///< It is asked again and again. Its silence counts once it has answered.
    surveyed,   ///< It is asked until it answers. Its silence may be a firewall's.
    proven,     ///< The same, but probes are known to pass, so its silence counts.
  };

  LauncherId id;
  std::vector<IpAddress> addresses;  ///< Empty without --interface, where the Mesh knows them.
  std::uint16_t port = 0;
  Kind kind = Kind::connected;
  bool is_watched = false;  ///< It is asked during an attempt too. This is not sent to others.
};

struct ProbeResults {
  std::vector<IpAddress> own_addresses{};
  std::uint16_t own_port = 0;
  Incarnations unreachable{};
  /// The others that do not answer in full size, which may be for a firewall or for fragments.
  Incarnations doubtful{};
  bool is_conclusive = false;  ///< Every target has answered, or has had its time.
  Incarnations answering{};
};

/// What a launcher that hears all others concludes, for those that do not.
struct Outlook {
  // During its attempt.
  Trouble trouble;
  std::vector<int> spares;   ///< The launchers that could step in.
  bool is_whole = false;     ///< All members are well, and have repeated node 0's `newcomers`.
  bool allows_move = false;  ///< Node 0 finds that the same members could start again.
  // At any time.
  /// The first ballot of which ranks may still run somewhere, as far as it knows.
  std::uint32_t oldest_ranks = UINT32_MAX;
  bool is_outvoted = false;   ///< Those that it does not hear have the votes for another attempt.
  bool members_know = false;  ///< Every member of the last attempt has shown the outcome.
  Incarnations spared;        ///< Followers with unrecorded votes, if the recorded ones are enough.
  // Between attempts.
  bool is_on_hold = false;        ///< This time does not count towards giving up.
  bool awaits_other_run = false;  ///< The same, for launchers that have joined no run.
  bool awaits_record = false;     ///< One that has accepted its plan is writing that to its disk.
  bool members_are_dead = false;  ///< So is each heir of theirs that it does not hear.
  bool is_outage = false;
  std::string advice;
  LastWords last_words;  ///< For when the wait ends. Empty if nothing is in the way of a plan.
  std::vector<ProbeTarget> targets;  ///< Followers that the other followers are to probe.
  std::uint64_t survey = 0;          ///< Names those that a plan is waiting for.
};

/// How a launcher whose machine is going away finds one that takes its pieces.
struct Will {
  LauncherId heir;           ///< Without an incarnation while it has none.
  Incarnations passed_over;  ///< They have refused, or have not answered.
  bool is_settled = false;   ///< The heir has all pieces, or none is sought any more.
  bool is_stranded = false;  ///< It hears none that stays, and so waits for `all_leave`.
  // What a launcher that is no follower concludes for all.
  std::map<std::uint64_t, LauncherId> offers;  ///< Heirs for those that leave and have none.
  bool all_leave = false;  ///< None stays, and no successor is awaited. So the job ends.

  bool has_asked_other_than(std::uint64_t incarnation) const {
    const auto is_other = [&](std::uint64_t each) { return each != 0 && each != incarnation; };
    return is_other(heir.incarnation) || std::ranges::any_of(passed_over, is_other);
  }
};

/// What a machine remembers of the last run with this run id, even once its launcher is dead.
struct RunTrace {
  std::uint64_t run = 0;
  std::uint32_t ballot = 0;  ///< Of its newest attempt.
  /// Of the last attempt after which a launcher has told the user that the run was over.
  std::uint32_t ended = 0;
  std::set<std::uint64_t> names{};  ///< As in Checkpoint.
  bool has_folder = false;          ///< Any of those had.

  bool has_ended() const { return ended != 0 && ended >= ballot; }
};

/// A launcher's whole state, so that each one replaces the last and any may be lost.
struct Status {
  int launcher = 0;
  std::uint64_t incarnation = 0;  ///< Drawn when the launcher starts.
  std::uint64_t run = 0;          ///< 0 until it has seen the job run.
  LauncherPhase phase = LauncherPhase::idle;
  Role role = Role::follower;
  // Of the last plan that it accepted. The ballot also says which attempt its ending is about.
  std::uint32_t ballot = 0;
  std::uint64_t tag = 0;
  std::uint32_t newest_ballot = 0;  ///< Of the attempts that it knows to have started in its run.
  /// It has forgotten no attempt that matters: it was in one, or has watched one run.
  bool caught_up = false;
  /// The run of a launcher that it has met. That job must not begin again, even once all who
  /// remember it are gone.
  std::uint64_t heard_of_run = 0;
  bool interrupted = false;       ///< A signal has ruled out further attempts.
  bool is_leaving = false;        ///< Its machine is going away.
  bool is_asked_to_stop = false;  ///< The run is, and so is each further attempt.
  bool is_stalled = false;        ///< Its ranks have finished no step for --step-timeout.
  bool is_in_doubt = false;       ///< It has left a job that may have succeeded.
  bool has_lost_name = false;  ///< It is launcher 0, and the rendezvous name points elsewhere now.
  bool all_have_disk = false;  ///< It has --checkpoint-dir, as all had that it has met in its run.
  Vote vote;
  Vote
      recorded;  ///< The oldest state of that vote that a successor may find after a crash, if any.
  RunTrace trace;
  Voters proxies;  ///< The vote of the other of two members, if that has left in good order.
  std::shared_ptr<const Roll> roll = std::make_shared<Roll>();  ///< The newest it has heard of.
  bool vouches = false;  ///< The operator has said that every replaced launcher is dead.
  Will will;
  History history;
  /// Those of launchers whose pieces it has taken. Their ranks may be the only ones that did not
  /// store the newest checkpoint.
  std::vector<History> inherited_histories;
  InputDigest input;  ///< The longest that it has heard of.
  Headway headway;    ///< The same.
  std::vector<Holding> holdings;
  Incarnations heard;  ///< Sorted, and with its own.
  /// Those that it probes, and does not reach on the data network. During an attempt, node 0 probes
  /// the spares.
  Incarnations unreachable;
  Incarnations doubtful;  ///< As in ProbeResults.
  // Where it answers a DataProbe.
  std::vector<IpAddress> data_addresses;
  std::uint16_t data_port = 0;
  std::string
      cause;  ///< Of the last attempt's failure, or of the end. Of a success, if it stopped.
  std::optional<AttemptPlan> proposal;
  /// Followers that have yet to catch up. Node 0 lists them, and its members repeat the list.
  Incarnations newcomers;
  std::set<std::uint64_t> surveys;  ///< Those whose results are in `unreachable` and `doubtful`.
  Outlook outlook;

  LauncherId id() const { return {launcher, incarnation}; }
  std::uint64_t known_run() const { return run != 0 ? run : heard_of_run; }
  bool hears(std::uint64_t other) const { return std::ranges::binary_search(heard, other); }
  bool has_ranks() const {
    return phase == LauncherPhase::running || phase == LauncherPhase::ending;
  }
  bool is_well() const {
    return phase == LauncherPhase::running ||
           (phase == LauncherPhase::done && history.has_succeeded);
  }
  /// Whether it has started during that run, has met it under way, and waits for a place in it.
  bool has_returned_to(std::uint64_t some_run) const {
    return run == 0 && some_run != 0 && heard_of_run == some_run &&
           phase <= LauncherPhase::accepted && (ballot == 0 || vote.run == some_run);
  }
  /// Whether no successor can have its vote without knowing what that was used for.
  bool is_recorded() const { return recorded.run != vote.run || recorded == vote; }
  /// Its ranks are gone, and another attempt may need their pieces.
  bool may_hand_on() const {
    return phase == LauncherPhase::idle || (phase == LauncherPhase::done && !history.has_succeeded);
  }
  /// A spare that is cancelled with all stays to hear of the end from the members.
  bool knows_of_the_end() const { return trace.has_ended() || (is_final(phase) && will.all_leave); }
  bool has_given_up() const { return phase == LauncherPhase::left && !cause.empty(); }

  /// Of the last attempt that it was in, or has inherited.
  std::uint32_t known_ballot() const {
    std::uint32_t known = history.ballot;
    for (const History& each : inherited_histories) known = std::max(known, each.ballot);
    return known;
  }

  /// The id of its vote in that run, even if it has yet to join it.
  std::uint64_t vote_in(std::uint64_t some_run) const {
    return vote.run == some_run ? vote.id : incarnation;
  }
};

/// The status as a follower gets it: without the lists that grow with the job.
Status abridge(Status status);

/// The roll grows with the job. It may be left out if the receiver has had it from this sender.
std::string encode(const Status& status, bool with_roll = true);

/// Decodes the statuses of one job. Equal rolls are decoded and kept once.
class StatusReader {
 public:
  StatusReader(int places, int launchers) : places_(places), launchers_(launchers) {}

  /// Nothing unless the bytes are a status that fits the job.
  std::optional<Status> read(std::string_view bytes);

 private:
  int places_;
  int launchers_;
  std::map<std::uint64_t, std::shared_ptr<const Roll>> rolls_by_sender_;
  std::map<std::vector<std::uint8_t>, std::shared_ptr<const Roll>> rolls_by_bytes_;
};

}  // namespace landfall
