#pragma once

#include <span>

#include "play.hpp"

namespace landfall::directed {

struct Schedule {
  const char* name;
  int least_nodes;
  int most_nodes;
  void (*direct)(Play& play);
};

/// P1, P2 and P5.
std::span<const Schedule> step_schedules();
/// P4 and P7, where a link is dead.
std::span<const Schedule> link_schedules();
/// P6, where a node's datagrams wait behind its data.
std::span<const Schedule> queue_schedules();
/// P6, where a verdict meets loss, distance and its deadline.
std::span<const Schedule> verdict_schedules();

}  // namespace landfall::directed
