#include "runtime/refusals.hpp"

#include <fmt/format.h>

#include <system_error>

namespace landfall {
namespace {

std::string explain(int error) {
  if (error == EPERM) return "a firewall drops them, or its table of connections is full";
  if (error == ENOBUFS || error == EAGAIN) return "the card's queue is full";
  return std::generic_category().message(error);
}

}  // namespace

std::string explain_refusals(const Cause& cause, const Segment& segment) {
  if (cause.code != Code::node_silent && cause.code != Code::startup) return {};
  const EngineConfig& config = segment.config();
  // A lane last runs at the halt.
  const Time since = segment.status().threads[0].ran_at.load() - config.job.silence;
  for (int turn = 0; turn < config.job.nodes; ++turn) {
    const int node = (std::max(cause.node, 0) + turn) % config.job.nodes;
    for (int rail = 0; rail < config.job.rails; ++rail) {
      const int error = segment.status().links[node].rails[rail].refusal(since);
      if (error == 0) continue;
      return fmt::format("; the kernel of node {} refuses datagrams for node {} on {}: {}",
                         config.node, node, config.ends[config.node][rail].name.data(),
                         explain(error));
    }
  }
  return {};
}

}  // namespace landfall
