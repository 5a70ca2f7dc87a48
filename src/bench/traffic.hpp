#pragma once

#include <cstdint>
#include <functional>

#include "bench/step_loop.hpp"
#include "landfall/job.hpp"

namespace landfall::bench {

bool is_first_of_node(const Job& job);

/// Collective. The counters since start-up, summed over the nodes.
Result traffic_totals(Job& job);

/// Collective. Runs `step` once, and returns the most votes that one node received for it.
std::uint64_t max_control_messages(Job& job, const std::function<void()>& step);

}  // namespace landfall::bench
