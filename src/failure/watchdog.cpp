#include "failure/watchdog.hpp"

#include <fmt/format.h>

#include "base/format.hpp"
#include "failure/limits.hpp"
#include "shm/names.hpp"

namespace landfall {

Watchdog::Watchdog(const JobMap& job, int node, NodeStatus& status, RankQueues& queues, Time now)
    : job_(job), node_(node), status_(status), queues_(queues), engine_(now) {}

Time Watchdog::beat(Time now) {
  queues_.beat += period_ / kUrgentBeatPeriod;
  const EngineBeat beat = status_.beat.load();
  // An engine that wakes may first show what it had worked out before its pause.
  const bool had_gap = engine_.look(now) >= kLongestGap;
  const int least_beats = had_gap ? 2 : 1;
  if (static_cast<std::uint16_t>(beat.count - shown_.count) >= least_beats) {
    shown_ = beat;
    engine_.heard(now - period_);  // It may have come right after the last look.
  }
  const Duration engine_silence = engine_.look(now);
  const Duration age = std::chrono::milliseconds(shown_.age_ms) + engine_silence;
  if (age >= Limits(job_.silence).last_resort || engine_silence >= job_.silence)
    give_up(engine_silence);
  period_ = had_gap || status_.is_unheard.load() ? kUrgentBeatPeriod : kBeatPeriod;
  return now + period_;
}

void Watchdog::give_up(Duration engine_silence) {
  // A pause of the engine that would have been harmless by itself is not the cause.
  status_.first_cause.offer(engine_silence > job_.silence * 3 / 4
                                ? engine_lost("was paused beyond the silence limit")
                                : unheard(shown_.stalest_node));
  status_.halt.store(1);
  status_.engine_must_die.store(1);
}

bool Watchdog::owes_obituary() const {
  return !is_over() && status_.engine_must_die.load() == 0 &&
         queues_.state.load() != RankState::leaving;
}

void Watchdog::on_engine_gone() {
  status_.halt.store(1);
  for (ThreadStatus& thread : status_.threads) thread.halted.store(1);
  engine_is_gone_ = true;
}

std::optional<Cause> Watchdog::failure() const {
  std::optional<Cause> cause = find_cause();
  // For a program, `engine_lost` means the engine of its own node.
  if (cause && cause->code == Code::engine_lost && cause->node != node_)
    cause->code = Code::node_silent;
  return cause;
}

std::optional<Cause> Watchdog::find_cause() const {
  const bool engine_is_gone = engine_is_gone_.load();
  const NodeStatus::Ending ending = status_.ending.load();
  if (ending == NodeStatus::Ending::failed) return status_.cause;
  if (ending == NodeStatus::Ending::left || !engine_is_gone) return std::nullopt;
  return status_.first_cause.get().value_or(engine_lost("died, or was ended after a long pause"));
}

Cause Watchdog::engine_lost(std::string_view fate) const {
  return {Code::engine_lost, -1, node_,
          to_text(fmt::format("the engine of node {} {}", node_, fate))};
}

Cause Watchdog::unheard(int node) const {
  const std::string hearer = node == node_ && job_.nodes != 1
                                 ? "the other nodes"
                                 : fmt::format("the ranks of node {}", node_);
  return {Code::node_silent, -1, node,
          to_text(fmt::format("{} has gone unheard by {} for over {}", name_node(job_, node),
                              hearer, format_duration(job_.silence)))};
}

}  // namespace landfall
