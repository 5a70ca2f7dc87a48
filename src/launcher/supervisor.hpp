#pragma once

#include <future>
#include <map>

#include "bootstrap/output_receipt.hpp"
#include "launcher/gather_service.hpp"
#include "launcher/keeper.hpp"
#include "launcher/leftovers.hpp"
#include "launcher/outcome.hpp"
#include "launcher/pmi/stopped_ranks.hpp"
#include "launcher/process_table.hpp"
#include "launcher/rendezvous/event_loop.hpp"
#include "launcher/spawn.hpp"

namespace landfall {

/// One attempt at the job on this machine: waits for the other nodes, starts the ranks, and sees
/// them out.
class Supervisor {
 public:
  /// `checkpoints` is null unless the job may restart.
  Supervisor(const Launch& launch, const Settings& settings, const Spawner& spawner,
             Rendezvous& rendezvous, CheckpointService* checkpoints = nullptr);

  /// All of a job that has one attempt. Prints the summary of a failure, and returns the exit
  /// status.
  /// A pause is excused from `since`, before the rendezvous took its deadlines.
  int run(EventLoop& loop, KeeperSignals& signals, Time since);

  /// advance() is due when this is readable, after a signal, and at the deadline.
  int fd() const { return sockets_.fd(); }
  Time deadline() const;
  void advance(Time now);
  void handle_signal(const ReceivedSignal& signal, Time now);
  /// Replaces the launcher's standard input as rank 0's. Before the first advance().
  void set_input(int fd) { input_ = fd; }
  /// A number of its own for an attempt that uses no restart. Before the first advance().
  void set_retry(std::uint32_t number) { retry_ = number; }
  /// As in Inheritance. Before the first advance().
  void keep_build() { keeps_build_ = true; }
  /// For a failure that the ranks may not learn of otherwise, while they wait to join.
  void fail(const std::string& cause);
  /// Ends sooner the ranks that cannot handle an error. The others keep their grace, in which they
  /// write out their buffers, their reason or their core.
  void expect_restart(Time now);
  /// Without a SIGTERM first, which a program may answer by leaving the job as if it had finished.
  void kill_ranks(Time now);
  /// The same within this call, and if asked for, with all that the ranks have started. Returns
  /// whether there was anything to kill.
  bool kill_at_once(Time now, bool with_helpers);
  /// The launcher itself has stopped the ranks, which is then no fault of theirs.
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  bool have_ranks_left() const { return !running_.empty() && outcome_.have_all_left_but(0); }
  const Settings& settings() const { return settings_; }
  /// Also if the ranks compute, and have yet to get their error.
  bool has_job_failed() const { return outcome_.failed() || gather_.has_halted(); }

  /// Whether every process that the attempt started is gone, or cannot be ended.
  bool is_over() const;
  /// Whether the launcher has been stopped, or the programs of all ranks here.
  bool is_suspended() const;
  /// Whether `landfall run --hosts` has yet to write output from before the last call.
  bool is_output_held_up();
  bool has_started_ranks() const { return started_; }
  Outcome& outcome() { return outcome_; }
  GatherService& gather() { return gather_; }

 private:
  struct Rank {
    int number = 0;
    std::optional<Time> told_to_end{};
    std::uint64_t context_switches = 0;  ///< At the last look.
  };

  static constexpr Duration kLookInterval = std::chrono::seconds(1);

  Duration time_for_errors() const { return settings_.silence / 3 * 5; }
  /// Their grace begins when the last of them may learn of the fault.
  Duration time_for_survivors() const { return time_for_errors() + settings_.grace; }
  bool ranks_are_gone() const { return started_ ? running_.empty() : outcome_.failed(); }
  void excuse_own_pause(Time now);
  void put_off_ending(Time now, Duration pause);
  void talk(Time now);
  bool awaits_last_output(Time now);
  bool awaits_sync();
  void handle(const Fields& message);
  void start_ranks(const std::string& route, const std::string& tag);
  void serve_pmi();
  void watch_mpi_programs();
  void kill_needless_ranks(Time now);
  void fail_to_start(const Error& error);
  void pass_on(const ReceivedSignal& signal) const;
  void reap(Time now);
  /// A program that has outlived its wrapper is still the rank, and keeps its grace. Returns
  /// whether there is one.
  bool follow_orphan(const Rank& rank);
  bool is_held(pid_t pid, Rank& rank, const ProcessTable& table) const;
  bool is_unwatched(const Rank& rank) const;
  void look_for_stopped_mpi(Time now);
  void look_for_lost_mpi(Time now);
  void look_for_lost_job(Time now);
  /// Ends all ranks that are left after `allowance`.
  void begin_ending(Time now, Duration allowance);
  void begin_ending_mpi(Time now);
  /// The processes to signal in order to end the rank whose first process is `pid`.
  std::vector<pid_t> find_program(pid_t pid, const Rank& rank, const ProcessTable& table) const;
  void end_stragglers(Time now);
  /// Whether no later attempt or run does again what the ranks here have done.
  bool has_lasting_work() const;

  const Launch& launch_;
  const Settings& settings_;
  const Spawner& spawner_;
  Rendezvous& rendezvous_;
  CheckpointService* checkpoints_;
  Outcome outcome_;
  GatherService gather_;
  SocketSet sockets_;  ///< Those on which ranks call.
  std::optional<PmiService> pmi_;
  Time advanced_at_;
  Spawned spawned_;
  std::map<pid_t, Rank> running_;
  std::set<pid_t> killed_;
  std::optional<Leftovers> leftovers_;  ///< Once the ranks are gone.
  OutputReceipt recent_output_;
  OutputReceipt last_output_;
  std::optional<std::future<void>> sync_;  ///< Of the results. It is not valid once that is done.
  bool has_stopped_ = false;               ///< A job has, here or on another machine.
  std::uint32_t retry_ = 0;
  int input_ = STDIN_FILENO;
  bool keeps_build_ = false;
  bool started_ = false;
  bool failure_announced_ = false;
  bool hung_up_ = false;
  bool kills_ranks_ = false;
  bool is_paused_ = false;
  Time lost_since_ = kNever;  ///< Every look since has found the job lost.
  Time next_look_ = kNever;
  StoppedRanks stopped_ranks_;
  Time next_mpi_look_;
  Time next_machine_look_;
  Time interrupted_at_ = kNever;
  Time next_sweep_ = kNever;    ///< For ranks that cannot handle an error anyway.
  Time end_of_grace_ = kNever;  ///< For all ranks.
  Time all_awake_at_;           ///< After a suspension, which ends for one process after another.
  Time end_of_mpi_ = kNever;    ///< For ranks between MPI_Init and MPI_Finalize.
  Time end_of_finalized_ = kNever;  ///< For those past it that have joined no job.
};

}  // namespace landfall
