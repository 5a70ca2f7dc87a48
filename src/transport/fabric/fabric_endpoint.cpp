#include "transport/fabric/fabric_endpoint.hpp"

#include <fmt/format.h>

#include "shm/fabric_config.hpp"
#include "shm/names.hpp"

namespace landfall {
namespace {

/// Of two stamps.
constexpr Duration kRounding = std::chrono::microseconds(2);

Uplink with_mtu(Uplink uplink, int fabric_mtu) {
  uplink.fabric_mtu = fabric_mtu;
  return uplink;
}

}  // namespace

FabricEndpoint::FabricEndpoint(const Node& node, Rings& rings, Egress& socket, const Uplink& uplink,
                               const UdpEndpoint::Config& config)
    : node_(node),
      rings_(rings),
      uplink_(with_mtu(uplink, rings.mtu())),
      protocol_(node, node.status.threads[config.thread].counts, uplink_,
                {config.self,
                 config.thread,
                 config.first_number,
                 config.heaps,
                 {},
                 {},
                 [this](int peer, Bytes hail) { detours_.on_hail(peer, hail, protocol_.now()); }}),
      detours_(node, rings, protocol_.egress(), socket),
      probes_(node.job.nodes) {}

std::span<const Bytes> FabricEndpoint::read(Time now) {
  const std::span datagrams = rings_.receive(now);
  for (Bytes datagram : datagrams) {
    // It is unchecked, but a damaged echo only moves the time of a renewal.
    const std::optional<Header> header = take<Header>(datagram);
    if (!header || header->sender >= probes_.size()) continue;
    Probes& probes = probes_[header->sender];
    const Time echo = Path::echo_in(*header, now) + kRounding;
    probes.unanswered_since =
        echo >= probes.last ? kNever : std::max(probes.unanswered_since, echo);
  }
  return datagrams;
}

void FabricEndpoint::on_detour(int peer, Bytes datagram, Time now) {
  // The answer may need one too, and this end may have no probe of its own to show that.
  detours_.begin(peer, now);
  protocol_.receive(datagram, {});
}

bool FabricEndpoint::finish(Time now) {
  const bool has_worked = protocol_.finish();
  if (detours_.are_in_use()) {
    // A copy, since hails join them.
    const std::span pending = protocol_.egress().pending();
    for (const Outgoing& datagram : std::vector(pending.begin(), pending.end())) {
      if (!detours_.takes(datagram)) continue;
      detours_.send(datagram, now);
      probes_[datagram.peer].unanswered_since = kNever;
    }
  }
  return has_worked || rings_.has_more();
}

void FabricEndpoint::write(Time now) {
  Egress& egress = protocol_.egress();
  std::span datagrams = egress.pending();
  std::vector<Outgoing> direct;
  if (detours_.are_in_use()) {
    std::ranges::remove_copy_if(datagrams, std::back_inserter(direct),
                                [&](const Outgoing& each) { return detours_.takes(each); });
    datagrams = direct;
  }
  for (const Outgoing& datagram : datagrams) {
    if (datagram.header.kind == Kind::probe) on_probe(datagram, now);
  }
  rings_.send(datagrams, now);
  egress.clear();
}

void FabricEndpoint::on_probe(const Outgoing& probe, Time now) {
  Probes& probes = probes_[probe.peer];
  probes.last = now - std::chrono::microseconds(stamp_of(now) - probe.header.stamp);
  // New connections are of no use while the peer's heartbeats fail too, or in an overload.
  if (probes.unanswered_since <= now - node_.job.silence / 3 &&
      !protocol_.egress().spares(probe.peer)) {
    rings_.renew(probe.peer, now);
    detours_.begin(probe.peer, now);
  }
  if (probes.unanswered_since == kNever) probes.unanswered_since = now;
}

/// A failed write counts as a wait that only a renewal ends. An alarm at once would blame the
/// fabric for a peer's crash, or fail a job because a peer has left a moment sooner.
Unanswered FabricEndpoint::longest_wait(Time now) const {
  Unanswered longest;
  if (const Unanswered wait = protocol_.longest_wait();
      wait.since != Time{} && wait.since + kCardsPatience < now)
    longest = {wait.since + kCardsPatience, wait.node, true};
  if (const Rings::Failure* open = rings_.oldest_open_failure();
      open != nullptr && !detours_.are_possible())
    longest.keep_longer({open->time, open->peer, true});

  // Only one cause can be offered, so this waits until the alarm is near.
  const Duration silence = node_.job.silence;
  if (longest.since == Time{} || now - longest.since < silence * 3 / 4) return longest;
  if (const Rings::Failure* failure = rings_.failure(longest.node);
      failure != nullptr && failure->time > longest.since - silence) {
    node_.status.failed_write.offer(
        {Code::node_silent, -1, failure->peer,
         to_text(fmt::format("a write from node {} to {} failed on the fabric: {}", node_.index,
                             name_node(node_.job, failure->peer), failure->reason))});
  }
  return longest;
}

}  // namespace landfall
