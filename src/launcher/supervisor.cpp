#include "launcher/supervisor.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>

#include "base/clock.hpp"
#include "base/engine_exit.hpp"
#include "base/log.hpp"
#include "checkpoint/aside.hpp"
#include "checkpoint/disk/finished_mark.hpp"
#include "checkpoint/disk/writer_link.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

/// For a rank that is stopped or has never joined, and so has no error to handle.
constexpr Duration kShortGrace = 5s;
/// Enough to print an error. The latest comes 4.75 s after a fault, so the job still ends in 5 s.
constexpr Duration kMpiGrace = 250ms;
/// Takes the place of kShortGrace before a restart, which every other node is waiting for.
constexpr Duration kGraceBeforeRestart = 100ms;
/// A gap between two advances of more than two of these is this launcher's own pause.
constexpr Duration kTick = 250ms;
constexpr Duration kTimeToWakeAll = 2s;
constexpr Duration kSyncPoll = 5ms;
constexpr Duration kLookInterval = 1s;
constexpr Duration kMachineLookInterval = 100ms;
/// From the limit for a silent machine until ranks that wait in MPI have ended, with some slack.
constexpr Duration kTimeToEndMpi = 750ms;
/// In silence limits. Far more than a harmless pause or cut.
constexpr int kPatienceWithLostJob = 4;
constexpr std::string_view kEngineName = "landfall-engine";

Duration time_for_errors(const Settings& settings) { return settings.silence / 3 * 5; }

/// Their grace begins when the last of them may learn of the fault.
Duration time_for_survivors(const Settings& settings) {
  return time_for_errors(settings) + settings.grace;
}

bool any_stopped(const std::vector<Process>& processes) {
  return std::ranges::any_of(processes, &Process::stopped);
}

}  // namespace

Supervisor::Supervisor(const Launch& launch, const Settings& settings, const Spawner& spawner,
                       Rendezvous& rendezvous, CheckpointService* checkpoints)
    : launch_(launch),
      settings_(settings),
      spawner_(spawner),
      rendezvous_(rendezvous),
      checkpoints_(checkpoints),
      outcome_(launch),
      gather_(launch, settings.startup_timeout, rendezvous, outcome_, checkpoints),
      advanced_at_(clock_now()) {
  sockets_.add(gather_.fd());
}

int Supervisor::run(EventLoop& loop, KeeperSignals& signals, Time since) {
  advanced_at_ = since;
  for (;; loop.wait({signals.fd(), fd()}, deadline())) {
    const Time now = clock_now();
    while (const auto signal = signals.next()) handle_signal(*signal, now);
    advance(now);
    if (is_over()) break;
  }
  if (!outcome_.failed())
    return conclude_run(launch_, settings_, outcome_.programs().ended_jobs(), has_stopped_);
  log_line("{}", outcome_.summary());
  return outcome_.exit_status();
}

bool Supervisor::is_over() const { return hung_up_ && leftovers_ && leftovers_->are_gone(); }

bool Supervisor::is_suspended() const {
  // Ctrl-Z stops the launcher and its ranks, but not this process.
  return is_stopped(::getppid()) ||
         (!running_.empty() && std::ranges::all_of(running_, [&](const auto& each) {
           return is_stopped(gather_.joined_process(each.second.number));
         }));
}

bool Supervisor::is_output_held_up() {
  if (recent_output_.advance() == OutputReceipt::State::awaited) return true;
  recent_output_ = {};
  recent_output_.advance();
  return false;
}

Time Supervisor::deadline() const {
  const Time own =
      std::min(advanced_at_ + kTick, leftovers_ ? leftovers_->deadline() : next_sweep_);
  if (hung_up_) return own;
  if (sync_ && sync_->valid()) return std::min(own, advanced_at_ + kSyncPoll);
  return std::min({own, next_look_, next_mpi_look_, next_machine_look_, gather_.deadline(),
                   rendezvous_.deadline(), ranks_are_gone() ? end_of_grace_ : kNever});
}

void Supervisor::excuse_own_pause(Time now) {
  const Duration gap = now - std::exchange(advanced_at_, now);
  const Duration pause = gap - kTick;
  if (pause <= kTick) {
    const bool is_ending = leftovers_ || interrupted_at_ != kNever;
    if (is_ending && !outcome_.failed() && is_stopped(::getppid())) put_off_ending(now, gap);
    return;
  }
  // The whole machine may have stood still, and the others need a moment to be heard again.
  if (pause > kLookInterval) next_machine_look_ = now + 2 * kLookInterval;
  gather_.excuse(pause);
  rendezvous_.excuse(pause);
  put_off_ending(now, pause);
}

void Supervisor::put_off_ending(Time now, Duration pause) {
  all_awake_at_ = now + kTimeToWakeAll;
  put_off(end_of_grace_, pause);
  put_off(end_of_mpi_, pause);
  put_off(end_of_finalized_, pause);
  for (auto& [pid, rank] : running_) {
    if (rank.told_to_end) *rank.told_to_end += pause;
  }
  if (leftovers_) leftovers_->excuse(pause, all_awake_at_);
}

void Supervisor::advance(Time now) {
  excuse_own_pause(now);
  reap(now);
  gather_.advance(now);
  serve_pmi();
  if (gather_.take_new_mpi_programs()) watch_mpi_programs();
  kill_needless_ranks(now);
  if (!hung_up_) talk(now);
  if (!ranks_are_gone()) return;
  if (!leftovers_) {
    if (pmi_) pmi_->stop();
    outcome_.programs().look();
    leftovers_.emplace(now, settings_.grace, has_lasting_work(), killed_);
  }
  if (interrupted_at_ != kNever) leftovers_->cut_grace(end_of_grace_);
  leftovers_->advance(now);
}

bool Supervisor::has_lasting_work() const {
  const bool keeps_checkpoints = checkpoints_ != nullptr || !settings_.checkpoint_dir.empty();
  return !outcome_.failed() || (keeps_checkpoints && outcome_.has_joined_a_job());
}

void Supervisor::talk(Time now) {
  for (const Fields& news : outcome_.take_news()) rendezvous_.send(news);
  for (const Fields& message : rendezvous_.advance(now)) handle(message);
  const bool awaits_output = ranks_are_gone() && !outcome_.failed() && awaits_last_output(now);
  if (leftovers_ && now >= end_of_grace_) {
    outcome_.note_error("the ranks on other machines have not finished");
  }
  if (now >= next_look_) look_for_lost_job(now);
  if (now >= next_mpi_look_) look_for_stopped_mpi(now);
  if (now >= next_machine_look_) look_for_lost_mpi(now);
  if (now >= next_sweep_ && !ranks_are_gone()) end_stragglers(now);
  if (ranks_are_gone()) outcome_.note_end_of_ranks();
  const bool is_unsynced = ranks_are_gone() && !outcome_.failed() && awaits_sync();
  if (outcome_.failed() && started_ && !std::exchange(failure_announced_, true)) {
    rendezvous_.send({message::kFailed, outcome_.cause()});
    begin_ending(now, time_for_survivors(settings_));
  }
  if (outcome_.failed() && interrupted_at_ == kNever) begin_ending_mpi(now);
  if (!ranks_are_gone() || awaits_output || is_unsynced) return;
  if (!outcome_.failed()) {
    if (outcome_.programs().has_a_job_stopped() && !std::exchange(has_stopped_, true))
      rendezvous_.send({message::kStopped});
    if (!rendezvous_.agree_on_success(now)) return;
  }
  hung_up_ = true;
  rendezvous_.finish();
}

/// The ranks took their writes for done, so the job must not succeed without them.
bool Supervisor::awaits_last_output(Time now) {
  const OutputReceipt::State state = last_output_.advance();
  if (state == OutputReceipt::State::written) return false;
  if (state == OutputReceipt::State::lost || (leftovers_ && now >= end_of_grace_)) {
    outcome_.note_error(fmt::format("the last output of node {} has not reached `landfall run`",
                                    launch_.own_node()));
    return false;
  }
  if (last_output_.fd() >= 0) sockets_.add(last_output_.fd());
  return true;
}

/// Any launcher may mark the run as finished, once all have succeeded.
bool Supervisor::awaits_sync() try {
  if (settings_.checkpoint_dir.empty() && outcome_.programs().ended_jobs().empty()) return false;
  if (!leftovers_ || !leftovers_->are_gone()) return true;  // A filter may still hold results.
  if (!sync_) sync_ = begin_aside([root = settings_.checkpoint_dir] { disk::sync_results(root); });
  if (!sync_->valid()) return false;
  if (sync_->wait_for(0s) != std::future_status::ready) return true;
  sync_->get();
  return false;
} catch (const Error& error) {
  outcome_.note_error(error.what());
  return false;
}

void Supervisor::fail(const std::string& cause) {
  outcome_.note_error(cause);
  gather_.close(outcome_.cause());
}

void Supervisor::expect_restart(Time now) {
  next_sweep_ = std::min(next_sweep_, now + kGraceBeforeRestart);
  end_of_finalized_ = std::min(end_of_finalized_, now + kGraceBeforeRestart);
}

void Supervisor::kill_ranks(Time now) {
  kills_ranks_ = true;
  begin_ending(now, 0s);
}

bool Supervisor::kill_at_once(Time now, bool with_helpers) {
  const std::vector<Process> helpers = find_helpers(ProcessTable(), killed_);
  const bool has_any = with_helpers ? !helpers.empty() : !running_.empty();
  if (!has_any) return false;
  // Stopped first, so that no filter sees the end of its input, and flushes.
  for (const int signal : {SIGSTOP, SIGKILL}) {
    for (const Process& each : helpers) {
      if (with_helpers) ::kill(each.pid, signal);
    }
  }
  fail("this node is out of touch with the other launchers");
  kill_ranks(now);
  end_stragglers(now);
  return true;
}

void Supervisor::handle(const Fields& message) {
  if (is_message(message, message::kStart, 2)) {
    if (!started_ && !outcome_.failed()) start_ranks(message[1], message[2]);
  } else if (is_message(message, message::kAnswer, 1)) {
    gather_.answer(message[1]);
  } else if (is_message(message, message::kClosed, 1)) {
    gather_.close(message[1]);
  } else if (is_message(message, message::kClosed, 2)) {
    gather_.close(message[1], parse_count(message[2], 0, launch_.layout.nodes() - 1));
  } else if (is_message(message, message::kFailed, 1)) {
    outcome_.note_error(message[1]);
  } else if (is_message(message, message::kPartialJob, 3)) {
    outcome_.note_partial_job(PartialJob::from(message));
  } else if (is_message(message, message::kSucceeded, 1)) {
    has_stopped_ |= message[1] == message::kStopped;
  }
}

void Supervisor::start_ranks(const std::string& route, const std::string& tag) {
  started_ = true;
  next_look_ = next_mpi_look_ = clock_now() + kLookInterval;
  try {
    int rank = launch_.first_rank();
    Inheritance inheritance{gather_.ranks_socket(), gather_.board_fd(), route, {}, input_};
    if (checkpoints_ != nullptr) inheritance.restarts = checkpoints_->restarts();
    inheritance.retry = retry_;
    inheritance.pmi =
        &pmi_.emplace(launch_, tag, LauncherLink{inheritance.socket, inheritance.board},
                      spawner_.mpi_files(), sockets_);
    spawned_ = spawner_.start_ranks(launch_, inheritance);
    for (const pid_t pid : spawned_.pids) {
      outcome_.note_start(rank);
      if (checkpoints_ != nullptr) checkpoints_->note_start(rank, pid);
      running_[pid] = {rank++};
    }
  } catch (const Error& error) {
    end_descendants();
    fail_to_start(error);
  }
  // Ranks stay in the launcher's process group, where they can use the terminal. The keeper leaves
  // it, to outlive a SIGKILL for the whole group.
  ::setpgid(0, 0);
}

void Supervisor::serve_pmi() try {
  if (pmi_) pmi_->advance();
} catch (const Error& error) {
  fail_to_start(error);
}

void Supervisor::watch_mpi_programs() {
  if (!pmi_) return;
  const ProcessTable table;
  const auto callers = find_callers(pmi_->ports());
  for (const auto& [pid, rank] : running_)
    outcome_.programs().watch_mpi_program(rank.number,
                                          find_mpi_program(table.family(pid), callers));
}

/// MPI_Abort leaves that to the launcher.
void Supervisor::kill_needless_ranks(Time now) {
  for (auto& [pid, rank] : running_) {
    if (!outcome_.take_mpi_abort(rank.number)) continue;
    rank.told_to_end = now;
    for (const pid_t each : find_program(pid, rank, ProcessTable())) ::kill(each, SIGKILL);
  }
}

void Supervisor::fail_to_start(const Error& error) {
  const std::string place = launch_.seat ? " on " + name_all("node", {launch_.seat->node}) : "";
  outcome_.blame(launch_.own_node());
  if (error.code() == Code::invalid_argument) outcome_.note_bad_program();
  fail(error.what() + place);
}

void Supervisor::handle_signal(const ReceivedSignal& signal, Time now) {
  excuse_own_pause(now);  // Before a grace begins that it would lengthen.
  if (signal.number == SIGCHLD) return;
  if (signal.number == SIGUSR1 || signal.number == SIGUSR2) return pass_on(signal);

  // First, so that no Job that leaves for the signal counts as finished.
  gather_.board().tell_to_end();
  outcome_.note_interrupt(signal.number);
  gather_.advance(now);  // Ranks may have left by now.
  for (const auto& [pid, rank] : running_) outcome_.note_told_to_end(rank.number);
  pass_on(signal);
  if (!started_) outcome_.note_error("still waiting for the other nodes");
  if (interrupted_at_ == kNever) {
    interrupted_at_ = now;
    begin_ending(now, settings_.grace);
  } else if (now > interrupted_at_ + kSameInterrupt) {
    begin_ending(now, 0s);
  }
}

void Supervisor::pass_on(const ReceivedSignal& signal) const {
  const ProcessTable table;
  for (const auto& [pid, rank] : running_) {
    // A shell around the program would die of the signal, and not pass it on.
    const pid_t joined = gather_.joined_process(rank.number);
    // Not the wrapper's family: that may just have died, and left the program to the keeper.
    const pid_t target = table.is_in_family(::getpid(), joined) ? joined : pid;
    // A wrapper such as `timeout` or `setsid` takes the program out of the group.
    if (signal.group_has_it && ::getpgid(target) == spawner_.group()) continue;
    ::kill(target, signal.number);
  }
}

void Supervisor::reap(Time now) {
  while (const auto child = reap_child()) {
    const auto& [pid, status, name] = *child;
    const auto ended = running_.extract(pid);
    if (ended.empty()) {
      if (pmi_ && pmi_->loses_server(pid))
        fail_to_start(Error(Code::startup, "MPI has lost its server landfall-pmi"));
      if (name == disk::kWriterName && WIFSIGNALED(status) && !running_.empty()) {
        log_without_waiting(
            format_log_line("a writer of checkpoints was killed; the last checkpoint may not be on "
                            "disk until the ranks have replaced it"));
      }
      if (name == kEngineName && WIFEXITED(status) && WEXITSTATUS(status) == kEngineSawFailure) {
        begin_ending(now, time_for_survivors(settings_));
      }
      continue;
    }
    if (const auto error = spawned_.failure(launch_)) fail_to_start(*error);
    // What the rank reported before it exited is the earlier cause.
    gather_.advance(now);
    const Rank& rank = ended.mapped();
    if (!rank.told_to_end && status == 0) outcome_.programs().note_success(pid);
    if (!rank.told_to_end) outcome_.note_exit(rank.number, status);
    gather_.close(outcome_.describe_exit(rank.number, status), launch_.layout.node_of(rank.number));
    follow_orphan(rank);
  }
}

void Supervisor::follow_orphan(const Rank& rank) {
  const pid_t joined = gather_.joined_process(rank.number);
  if (joined == 0 || ::kill(joined, 0) < 0) return;
  const ProcessTable table;
  for (const Process& child : table.children(::getpid())) {
    if (table.is_in_family(child.pid, joined)) running_.emplace(child.pid, rank);
  }
}

bool Supervisor::is_held(pid_t pid, Rank& rank, const ProcessTable& table) const {
  // A program that has joined is the rank. Its helpers may be stopped for their own reasons.
  const pid_t joined = gather_.joined_process(rank.number);
  if (joined == 0) return any_stopped(table.family(pid));
  if (table.family(joined).front().stopped) return true;
  // No state tells a frozen process from one that sleeps, or a debugger from strace. But in a job,
  // a thread wakes for each heartbeat.
  const std::uint64_t switches = count_context_switches(joined);
  return std::exchange(rank.context_switches, switches) == switches && switches != 0 &&
         outcome_.is_in_a_job(rank.number);
}

/// No engine watches over a rank that uses only MPI, or has yet to join.
bool Supervisor::is_unwatched(const Rank& rank) const {
  return outcome_.is_in_mpi(rank.number) && !outcome_.is_in_a_job(rank.number);
}

/// The other ranks would wait for it in MPI's calls, which have no deadline.
void Supervisor::look_for_stopped_mpi(Time now) {
  std::map<int, pid_t> roots;
  std::vector<pid_t> in_jobs;
  const bool looks = !is_paused_ && !outcome_.failed();
  for (const auto& [pid, rank] : running_) {
    if (looks && is_unwatched(rank)) roots[rank.number] = pid;
    if (outcome_.is_in_a_job(rank.number)) in_jobs.push_back(gather_.joined_process(rank.number));
  }
  // A suspended job waits for no server. If it runs on elsewhere, its engines end it.
  if (!roots.empty() &&
      (is_stopped(::getppid()) || (!in_jobs.empty() && std::ranges::all_of(in_jobs, is_stopped))))
    roots.clear();
  next_mpi_look_ = roots.empty() ? next_look_ : now + StoppedRanks::kLookPeriod;
  if (!pmi_) return;
  if (const auto found = stopped_ranks_.look(
          roots, pmi_->ports(),
          time_for_errors(settings_) - kTimeToEndMpi - StoppedRanks::kLookPeriod,
          std::max(settings_.startup_timeout, settings_.silence))) {
    fail(fmt::format("{} uses MPI, and has been stopped for {}",
                     launch_.layout.name_rank(found->rank), format_duration(found->limit)));
  }
}

/// The limit is 4.25 s by default. TCP may be silent for 4 s around a harmless cut of 2 s.
void Supervisor::look_for_lost_mpi(Time now) {
  const Duration limit = time_for_errors(settings_) - kTimeToEndMpi;
  next_machine_look_ = now + kLookInterval;
  if (!launch_.seat || outcome_.failed()) return;
  const auto rank =
      std::ranges::find_if(running_, [&](const auto& each) { return is_unwatched(each.second); });
  if (rank == running_.end()) return;
  next_machine_look_ = now + kMachineLookInterval;
  if (const std::optional<int> node = rendezvous_.silent_node(limit)) {
    fail(fmt::format("rank {} uses MPI, and the machine of node {} does not answer",
                     rank->second.number, *node));
  }
}

/// An engine whose ranks are all stopped, and that hears nobody, waits: the whole job may be
/// suspended. But then the other machines would still answer.
void Supervisor::look_for_lost_job(Time now) {
  const Time since = std::min(std::exchange(lost_since_, kNever), now);
  // A launcher that has just woken knows nothing of the meantime, and has yet to call again.
  const bool has_slept = now > std::exchange(next_look_, now + kLookInterval) + kLookInterval;
  if (has_slept || is_paused_ || outcome_.failed() || !launch_.seat) return;
  const std::optional<int> node = rendezvous_.unreachable_node();
  if (!node) return;
  const ProcessTable table;
  for (auto& [pid, rank] : running_) {
    if (!is_unwatched(rank) && !is_held(pid, rank, table)) continue;
    lost_since_ = since;
    if (now - since < kPatienceWithLostJob * settings_.silence) return;
    return fail(fmt::format("rank {} {}, and the machine of node {} does not answer", rank.number,
                            is_unwatched(rank) ? "uses MPI" : "is stopped", *node));
  }
}

void Supervisor::begin_ending(Time now, Duration allowance) {
  end_of_grace_ = std::min(end_of_grace_, now + allowance);
  next_sweep_ = std::min({next_sweep_, end_of_grace_, now + kShortGrace});
  end_of_finalized_ = std::min(end_of_finalized_, now + kShortGrace);
}

/// A rank that waits inside MPI for a lost one never returns, and cannot be told from one that
/// handles its error. So MPI programs get a long grace only if the user asks for it.
void Supervisor::begin_ending_mpi(Time now) {
  const auto uses_mpi = [&](const auto& entry) { return outcome_.is_in_mpi(entry.second.number); };
  const auto awaits_error = [&](const auto& entry) {
    return outcome_.is_in_a_job(entry.second.number) && !outcome_.has_report();
  };
  if (std::ranges::none_of(running_, uses_mpi)) return;
  Time end = now + (environment_value("LANDFALL_GRACE") ? settings_.grace : kMpiGrace);
  if (std::ranges::any_of(running_, awaits_error)) end += time_for_errors(settings_);
  if (end >= end_of_mpi_) return;
  end_of_mpi_ = end;
  next_sweep_ = std::min(next_sweep_, end);
}

/// The program and the wrappers around it, outermost first, so that no script goes on to its next
/// command. Filters hold output that a restart does not repeat, and end when their input does.
std::vector<pid_t> Supervisor::find_program(pid_t pid, const Rank& rank,
                                            const ProcessTable& table) const {
  const pid_t joined = pmi_ && outcome_.is_in_mpi_beside_jobs(rank.number)
                           ? find_mpi_program(table.family(pid), find_callers(pmi_->ports()))
                           : gather_.joined_process(rank.number);
  const pid_t program = table.is_in_family(pid, joined) ? joined : pid;
  std::vector<pid_t> found;
  for (const Process& each : table.family(pid)) {
    if (joined == 0 || each.pid == program ||
        (table.is_in_family(each.pid, program) && !reads_from(each.pid, program)))
      found.push_back(each.pid);
  }
  return found;
}

void Supervisor::end_stragglers(Time now) {
  const ProcessTable table;
  std::vector<pid_t> killed;
  for (auto& [pid, rank] : running_) {
    const bool stopped = now >= all_awake_at_ && any_stopped(table.family(pid));
    // This sweep may be early, for a rank that was within MPI at the failure.
    const bool may_write_results = outcome_.is_past_mpi(rank.number) && now < end_of_finalized_;
    const bool unaware =
        interrupted_at_ == kNever && gather_.joined_process(rank.number) == 0 && !may_write_results;
    const Time end =
        std::min(end_of_grace_, outcome_.is_in_mpi(rank.number) ? end_of_mpi_ : kNever);
    const bool may_be_suspended = interrupted_at_ != kNever && !outcome_.failed();
    if ((!stopped || may_be_suspended) && !unaware && now < end) continue;

    const bool kill =
        stopped || kills_ranks_ || (rank.told_to_end && now >= *rank.told_to_end + kTermToKill);
    if (rank.told_to_end && !kill) continue;
    rank.told_to_end = rank.told_to_end.value_or(now);
    gather_.board().tell_to_end();
    for (const pid_t each : find_program(pid, rank, table)) {
      ::kill(each, kill ? SIGKILL : SIGTERM);
      if (kill) killed_.insert(each);
    }
    outcome_.note_straggler(rank.number);
    if (kill) killed.push_back(pid);
  }
  // A rank that is stuck in the kernel is never reaped. It goes the way of other leftovers.
  for (const pid_t pid : killed)
    gather_.close(outcome_.describe_exit(running_.extract(pid).mapped().number, SIGKILL));
  next_sweep_ = std::min(now + kSweepInterval, end_of_mpi_ > now ? end_of_mpi_ : kNever);
}

}  // namespace landfall
