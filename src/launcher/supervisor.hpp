#pragma once

#include <map>

#include "launcher/gather_service.hpp"
#include "launcher/keeper.hpp"
#include "launcher/outcome.hpp"
#include "launcher/spawn.hpp"

namespace landfall {

/// The keeper's loop: waits for the other nodes, starts the ranks, and sees them out.
class Supervisor {
 public:
  Supervisor(const Launch& launch, const Settings& settings, const Spawner& spawner,
             Rendezvous& rendezvous, KeeperSignals& signals);

  /// Prints the summary of a failure, and returns the exit status.
  int run();

 private:
  struct Rank {
    int number = 0;
    std::optional<Time> told_to_end{};
  };

  void wait_for_events(Time deadline) const;
  void advance(Time now);
  void handle(const Fields& message);
  void start_ranks(const std::string& route);
  void handle_signal(const ReceivedSignal& signal, Time now);
  void pass_on(int signal) const;
  /// Returns whether any child is left.
  bool reap(Time now);
  void begin_ending(Time now, Duration allowance);
  void end_stragglers(Time now);
  void await_leftovers();

  const Launch& launch_;
  const Settings& settings_;
  const Spawner& spawner_;
  Rendezvous& rendezvous_;
  KeeperSignals& signals_;
  Outcome outcome_;
  GatherService gather_;
  std::map<pid_t, Rank> running_;
  bool started_ = false;
  bool failure_announced_ = false;
  Time interrupted_at_ = kNever;
  Time next_sweep_ = kNever;    ///< For ranks that cannot handle an error anyway.
  Time end_of_grace_ = kNever;  ///< For all ranks.
};

}  // namespace landfall
