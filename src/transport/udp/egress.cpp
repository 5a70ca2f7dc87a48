#include "transport/udp/egress.hpp"

#include "transport/udp/queue_meter.hpp"

namespace landfall {
namespace {

bool is_within(Bytes payload, int mtu) {
  return kIpAndUdpHeaders + sizeof(Header) + payload.size() <= static_cast<std::size_t>(mtu);
}

std::size_t fragment_size(Bytes payload, int mtu) {
  return piece_size(payload.size(), max_payload(mtu - static_cast<int>(sizeof(Fragment))));
}

}  // namespace

Egress::Egress(const Node& node, int self, int thread, Counts& counts, const Uplink& uplink)
    : node_(node),
      self_(self),
      thread_(thread),
      fabric_mtu_(uplink.fabric_mtu),
      counts_(counts),
      meter_(node.status.link_counts, node.job),
      link_(uplink, node.status.uplink_busy_until, self, thread),
      mtus_(node.status.paths, node.job),
      random_(hash_of(self, thread)) {}

void Egress::begin(Time now) {
  now_ = now;
  meter_.show_if_due(now);
  pacer_.begin(now);
  link_.begin(now);
}

Routes& Egress::routes(int peer) {
  if (is_on_fabric()) return routes_.try_emplace(peer, fabric_balancer_, 1).first->second;
  const int node = node_of(peer);
  const int rails = std::max(node_.job.rails, 1);
  NodeStatus& status = node_.status;
  const auto balancer = balancers_
                            .try_emplace(node, status.links[node], status.link_evidence[node],
                                         rails, (self_ + thread_ + node) % rails)
                            .first;
  const int flows = node_.job.may_have_many_paths ? kMaxFlows : 1;
  return routes_.try_emplace(peer, balancer->second, flows).first->second;
}

std::optional<int> Egress::known_peer_after(int peer) const {
  if (routes_.empty()) return std::nullopt;
  const auto next = routes_.upper_bound(peer);
  return (next == routes_.end() ? routes_.begin() : next)->first;
}

Outgoing Egress::stamp(int peer, const Header& header, Bytes payload, bool takes_trains) const {
  Outgoing datagram{header, payload, peer, takes_trains};
  datagram.route = header.feedback.route();
  datagram.header.stamp = stamp_of(now_);
  datagram.header.wall_stamp = QueueMeter::wall_stamp(node_.status, now_);
  return datagram;
}

void Egress::send(int peer, const Header& header, Bytes payload, int most_mtu) {
  const PathLimits::Limit path = limit(peer, most_mtu);
  Outgoing datagram = stamp(peer, header, payload, path.takes_trains);
  if (header.kind < Kind::heartbeat) return send_within(datagram, path.mtu);
  const Routes& all = routes(peer);
  for (int rail = 0; rail < all.rails(); ++rail) {
    datagram.route = all.on_rail(rail);
    datagram.header.feedback.set_route(datagram.route);
    send_within(datagram, path.mtu);
  }
}

void Egress::send_run(int peer, const Header& header, Bytes payload, std::size_t cut) {
  const PathLimits::Limit path = limit(peer);
  Outgoing datagram = stamp(peer, header, payload, path.takes_trains);
  datagram.header.flags &= ~kFlagsOfLast;
  datagram.payload = payload.first(std::min(cut, payload.size()));
  if (payload.size() > cut && pacer_.rate() == 0 && is_within(datagram.payload, path.mtu)) {
    // All but the last are alike, and are stamped and counted once.
    const std::size_t count = (payload.size() - 1) / cut;
    pacer_.on_send(count * datagram.size(), now_);
    stamp_whole(datagram, count);
    link_.send_alike(datagram, count);
    datagram.header.number += count;
    datagram.header.address.offset += count * cut;
    payload = payload.subspan(count * cut);
  }
  for (; payload.size() > cut; payload = payload.subspan(cut)) {
    datagram.payload = payload.first(cut);
    send_within(datagram, path.mtu);
    ++datagram.header.number;
    datagram.header.address.offset += cut;
  }
  datagram.header.flags = header.flags;
  datagram.payload = payload;
  send_within(datagram, path.mtu);
}

void Egress::send_within(Outgoing& datagram, int mtu) {
  if (datagram.header.kind < Kind::message) pacer_.on_send(datagram.size(), now_);
  if (!is_within(datagram.payload, mtu)) return send_fragments(datagram, mtu);
  send_whole(datagram);
}

std::size_t Egress::resend(int peer, const Header& header, Bytes payload, std::size_t from) {
  const PathLimits::Limit path = limit(peer);
  if (pacer_.rate() == 0 || header.kind >= Kind::message || is_within(payload, path.mtu)) {
    send(peer, header, payload);
    return payload.size();
  }
  const std::size_t size = std::min(fragment_size(payload, path.mtu), payload.size() - from);
  pacer_.on_send(sizeof header + sizeof(Fragment) + size, now_,
                 static_cast<double>(size) / static_cast<double>(payload.size()));
  send_fragment(stamp(peer, header, payload, path.takes_trains), crc_of(payload), from, size);
  return from + size;
}

void Egress::send_fragments(const Outgoing& whole, int mtu) {
  const Bytes payload = whole.payload;
  const std::size_t size = fragment_size(payload, mtu);
  const std::uint32_t crc = crc_of(payload);
  // A full queue drops the end of a burst, which must not be the same fragments each time.
  const std::size_t count = divide_up(payload.size(), size);
  const std::size_t first = random_.next() % count;
  for (std::size_t index = 0; index < count; ++index) {
    const std::size_t offset = (first + index) % count * size;
    send_fragment(whole, crc, offset, std::min(size, payload.size() - offset));
  }
}

void Egress::send_fragment(Outgoing whole, std::uint32_t crc, std::size_t offset,
                           std::size_t size) {
  const Fragment place{crc, static_cast<std::uint16_t>(offset),
                       static_cast<std::uint16_t>(whole.payload.size())};
  std::vector<std::byte> part;
  append(part, bytes_of(place));
  append(part, whole.payload.subspan(offset, size));
  whole.header.flags |= kFragment;
  whole.payload = keep(part);
  send_whole(whole);
}

void Egress::stamp_whole(Outgoing& datagram, std::size_t count) {
  address(datagram.header, datagram.payload, node_.job.key, self_, datagram.peer, thread_);
  counts_.datagrams.add(count);
  counts_.udp_bytes.add(count * datagram.size());
  meter_.on_send(node_of(datagram.peer), datagram.route.rail, datagram.size(), count);
}

void Egress::send_whole(Outgoing& datagram) {
  stamp_whole(datagram, 1);
  link_.send(datagram);
}

}  // namespace landfall
