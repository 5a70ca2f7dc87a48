#include "failure/watchdog.hpp"

#include <fmt/format.h>

#include "base/format.hpp"
#include "failure/limits.hpp"
#include "shm/names.hpp"

namespace landfall {

Watchdog::Watchdog(const JobMap& job, int node, NodeStatus& status, RankQueues& queues, Time now)
    : job_(job),
      node_(node),
      status_(status),
      queues_(queues),
      uptime_(now),
      engine_(now),
      all_heard_(now) {}

void Watchdog::beat(Time now) {
  ++queues_.beat;
  const Limits limits(job_.silence);
  const EngineBeat shown = status_.beat.load();
  uptime_.advance(now, engine_.look(shown.count, now));
  all_heard_ = std::max(all_heard_, engine_.heard() - shown.age * limits.tick);
  const Duration engine_silence = uptime_.since(engine_.heard());
  const bool is_overdue = uptime_.since(all_heard_) >= limits.last_resort;
  uptime_.forget_before(all_heard_);
  if (!is_overdue && engine_silence < job_.silence) return;

  // A pause of the engine that would have been harmless by itself is not the cause.
  status_.first_cause.offer(engine_silence > job_.silence * 3 / 4
                                ? engine_lost("was paused beyond the silence limit")
                                : unheard(shown.stalest_node));
  status_.halt.store(1);
  status_.engine_must_die.store(1);
}

void Watchdog::on_engine_gone() {
  status_.halt.store(1);
  engine_is_gone_ = true;
}

std::optional<Cause> Watchdog::failure() const {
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
  return {Code::node_silent, -1, node,
          to_text(fmt::format("{} has gone unheard by the ranks of node {} for over {}",
                              name_node(job_, node), node_, format_duration(job_.silence)))};
}

}  // namespace landfall
