#pragma once

#include <optional>

#include "base/silence.hpp"
#include "shm/node_status.hpp"

namespace landfall {

/// A rank's half of failure detection. It shows the engine that the rank is alive, and holds the
/// deadline of P4 whatever becomes of the engine, by counting on from the age that it last showed.
class Watchdog {
 public:
  Watchdog(const JobMap& job, int node, NodeStatus& status, RankQueues& queues, Time now);

  /// Returns when to call again.
  Time beat(Time now);
  /// For a rank that finds its engine gone: whether that was a crash, which other nodes must be
  /// told of. They know of a node that has ended or given up.
  bool owes_obituary() const;

  // For any thread.
  /// The node has given up: kill the engine, which could otherwise wake and finish a copy, and then
  /// call on_engine_gone(). Callers ask too, since one may wake from a pause before the next beat.
  bool must_kill_engine() const { return status_.engine_must_die.load() != 0 && !is_over(); }
  /// None of the engine's threads will ever run again.
  void on_engine_gone();
  bool is_over() const {
    return status_.ending.load() != NodeStatus::Ending::none || engine_is_gone_.load();
  }
  /// Why the job is over, if it has failed. NodeStatus::halt is set by then, and nothing more
  /// lands.
  std::optional<Cause> failure() const;
  /// Whether the verdict behind that failure was agreed. Ranks that gave up have no verdict.
  bool is_agreed() const {
    return status_.ending.load() == NodeStatus::Ending::failed && status_.is_agreed.load();
  }

 private:
  std::optional<Cause> find_cause() const;
  void give_up(Duration engine_silence);
  Cause engine_lost(std::string_view fate) const;
  Cause unheard(int node) const;

  const JobMap& job_;
  int node_;
  NodeStatus& status_;
  RankQueues& queues_;
  Duration period_ = kBeatPeriod;
  Silence engine_;
  EngineBeat shown_{};
  std::atomic<bool> engine_is_gone_ = false;
};

}  // namespace landfall
