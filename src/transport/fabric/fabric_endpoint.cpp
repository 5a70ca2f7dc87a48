#include "transport/fabric/fabric_endpoint.hpp"

#include <fmt/format.h>

#include "shm/fabric_config.hpp"
#include "shm/names.hpp"

namespace landfall {
namespace {

Uplink with_mtu(Uplink uplink, int fabric_mtu) {
  uplink.fabric_mtu = fabric_mtu;
  return uplink;
}

}  // namespace

FabricEndpoint::FabricEndpoint(const Node& node, Rings& rings, const Uplink& uplink,
                               const UdpEndpoint::Config& config)
    : node_(node),
      rings_(rings),
      uplink_(with_mtu(uplink, rings.mtu())),
      protocol_(node, node.status.threads[config.thread].counts, uplink_, config) {}

void FabricEndpoint::write(Time now) {
  rings_.send(protocol_.egress().pending(), now);
  protocol_.egress().clear();
}

/// A failed write counts as a wait that nothing ends. An alarm at once would blame the fabric for a
/// peer's crash, or fail a job because a peer has left a moment sooner.
Unanswered FabricEndpoint::longest_wait(Time now) const {
  Unanswered longest;
  if (const Unanswered wait = protocol_.longest_wait();
      wait.since != Time{} && wait.since + kCardsPatience < now)
    longest = {wait.since + kCardsPatience, wait.node, true};
  if (const std::optional<Rings::Failure>& failure = rings_.failure()) {
    node_.status.failed_write.offer(
        {Code::node_silent, -1, failure->peer,
         to_text(fmt::format("a write from node {} to {} failed on the fabric: {}", node_.index,
                             name_node(node_.job, failure->peer), failure->reason))});
    longest.keep_longer({failure->time, failure->peer, true});
  }
  return longest;
}

}  // namespace landfall
