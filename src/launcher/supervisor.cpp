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

/// A gap between two advances of more than two of these is this launcher's own pause.
constexpr Duration kTick = 250ms;
constexpr Duration kTimeToWakeAll = 2s;
constexpr Duration kSyncPoll = 5ms;
constexpr std::string_view kEngineName = "landfall-engine";

void sync_all(const Settings& settings) {
  disk::sync_results(settings.checkpoint_dir, settings.grace);
  if (!OutputReceipt(OutputReceipt::kSynced).await())
    throw Error(Code::startup, "`landfall run` has not synced the last output");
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
    begin_ending(now, time_for_survivors());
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
  if (!sync_) sync_ = begin_aside([settings = settings_] { sync_all(settings); });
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
    inheritance.keeps_build = keeps_build_;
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
  if (signal.number == SIGUSR1) gather_.board().ask_to_stop();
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
    // It would kill a rank that has yet to ask, or never does. The board tells those that do.
    if (signal.number == SIGUSR1 && is_unprepared_for(target, SIGUSR1)) continue;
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
        begin_ending(now, time_for_survivors());
      }
      continue;
    }
    if (const auto error = spawned_.failure(launch_)) fail_to_start(*error);
    // What the rank reported before it exited is the earlier cause.
    gather_.advance(now);
    const Rank& rank = ended.mapped();
    const bool has_orphan = follow_orphan(rank);
    // A signal for all processes ends a script, while its program stops in good order.
    if (has_orphan && status_for_shell(status) == 128 + SIGUSR1) {
      gather_.board().ask_to_stop();
      outcome_.programs().note_stopped_script();
      continue;
    }
    if (!rank.told_to_end && status == 0) outcome_.programs().note_success(pid);
    if (!rank.told_to_end) outcome_.note_exit(rank.number, status);
    gather_.close(outcome_.describe_exit(rank.number, status), launch_.layout.node_of(rank.number));
  }
}

bool Supervisor::follow_orphan(const Rank& rank) {
  const pid_t joined = gather_.joined_process(rank.number);
  if (joined == 0 || ::kill(joined, 0) < 0) return false;
  const ProcessTable table;
  for (const Process& child : table.children(::getpid())) {
    if (table.is_in_family(child.pid, joined)) return running_.emplace(child.pid, rank).second;
  }
  return false;
}

}  // namespace landfall
