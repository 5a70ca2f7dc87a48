#include "transport/udp/egress.hpp"

namespace landfall {
namespace {

constexpr int kEthernetMtu = 1500;
/// Five rounds of resends, with their back-off, then fit in the shortest life of a guess.
constexpr Duration kQuickRoundTrip = std::chrono::milliseconds(2);
/// An emulated switch drops data that would wait longer.
constexpr Duration kLongestQueue = std::chrono::milliseconds(50);

void flip_bit(Header& header, std::span<std::byte> payload, std::uint64_t draw) {
  const std::size_t at = draw / 8 % (sizeof header + payload.size());
  std::byte& byte =
      at < sizeof header ? reinterpret_cast<std::byte*>(&header)[at] : payload[at - sizeof header];
  byte ^= std::byte{1} << draw % 8;
}

}  // namespace

Egress::Egress(const Node& node, int self, int thread, Counts& counts, const Uplink& uplink)
    : node_(node),
      self_(self),
      thread_(thread),
      uplink_(uplink),
      counts_(counts),
      random_(hash_of(uplink.seed, self, thread)) {}

void Egress::begin(Time now) {
  now_ = now;
  pacer_.begin(now);
  while (next_due() <= now) {
    const Delayed& due = delayed_.begin()->second;
    pending_.push_back({due.header, keep(due.payload), due.node, limit(due.node).takes_trains});
    delayed_.erase(delayed_.begin());
  }
}

void Egress::send(int node, const Header& header, Bytes payload) {
  const PathLimits::Limit path = limit(node);
  const Outgoing datagram{header, payload, node, path.takes_trains};
  if (header.kind < Kind::message) pacer_.on_send(datagram.size(), now_);
  if (datagram.size() + kIpAndUdpHeaders > static_cast<std::size_t>(path.mtu))
    return send_fragments(datagram, path.mtu);
  send_whole(datagram);
}

void Egress::send_fragments(Outgoing whole, int mtu) {
  const Bytes payload = whole.payload;
  const std::size_t size =
      piece_size(payload.size(), landfall::max_payload(mtu - static_cast<int>(sizeof(Fragment))));
  Fragment place{crc_of(payload), 0, static_cast<std::uint16_t>(payload.size())};
  whole.header.flags |= kFragment;
  // A full queue drops the end of a burst, which must not be the same fragments each time.
  const std::size_t count = divide_up(payload.size(), size);
  const std::size_t first = random_.next() % count;
  for (std::size_t index = 0; index < count; ++index) {
    const std::size_t offset = (first + index) % count * size;
    place.offset = static_cast<std::uint16_t>(offset);
    std::vector<std::byte> part;
    append(part, bytes_of(place));
    append(part, payload.subspan(offset, std::min(size, payload.size() - offset)));
    whole.payload = keep(part);
    send_whole(whole);
  }
}

/// Each call takes one step down: no trains, then trains of smaller datagrams.
void Egress::on_black_hole(int peer, std::size_t payload_bytes, bool were_many,
                           Duration round_trip) {
  PathLimits::Limit path = limit(peer);
  const int lost =
      std::min(path.mtu, static_cast<int>(payload_bytes + sizeof(Header) + kIpAndUdpHeaders));
  if (pacer_.rate() != 0) {
    path = {kSmallestMtu, false};  // There is no time to try each step, and no speed to lose.
  } else if (path.takes_trains && (were_many || lost == path.mtu) &&
             2 * lost <= static_cast<int>(kTrainBytes)) {
    path.takes_trains = false;
  } else if (lost > kSmallestMtu) {
    path = {lost > kEthernetMtu ? kEthernetMtu : kSmallestMtu, true};
  } else {
    return;
  }
  node_.status.paths.guess(
      node_of(peer), path, now_,
      round_trip > kQuickRoundTrip || path.mtu < node_.job.mtu || pacer_.rate() != 0);
}

void Egress::send_whole(Outgoing datagram) {
  seal(datagram.header, datagram.payload, node_.job.key, self_, datagram.node, thread_);
  counts_.datagrams.add();
  counts_.udp_bytes.add(datagram.size());
  impair(datagram);
  if (random_.chance(uplink_.profile.duplicate)) impair(datagram);
}

void Egress::impair(const Outgoing& datagram) {
  const NetworkProfile& profile = uplink_.profile;
  if (random_.chance(profile.loss)) return;
  const std::optional<Time> departure = pass_rate_limit(datagram);
  if (!departure) return;

  Time due = *departure + profile.delay;
  if (profile.jitter > Duration::zero() && random_.chance(profile.reorder)) {
    due += std::chrono::duration_cast<Duration>(profile.jitter * random_.fraction());
  }
  const bool corrupt = random_.chance(profile.corrupt);
  if (due == now_ && !corrupt) {
    pending_.push_back(datagram);
    return;
  }
  Delayed copy{datagram.header, {datagram.payload.begin(), datagram.payload.end()}, datagram.node};
  if (corrupt) flip_bit(copy.header, copy.payload, random_.next());
  delayed_.emplace(due, std::move(copy));
}

std::optional<Time> Egress::pass_rate_limit(const Outgoing& datagram) {
  const Header& header = datagram.header;
  // Signs of life go first, as on a link with priorities: a slow link is not a silent one.
  const bool urgent = thread_ == kControl || header.kind == Kind::ack ||
                      header.kind == Kind::message || header.kind == Kind::busy ||
                      (header.flags & kFullProbe) != 0;
  if (uplink_.profile.rate == 0 || urgent) return now_;

  const Duration on_wire(datagram.size() * 8 * 1'000'000'000 / uplink_.profile.rate);
  Time busy_until = node_.status.uplink_busy_until.load();
  Time departure;
  do {
    if (busy_until > now_ + kLongestQueue && header.kind != Kind::probe) return std::nullopt;
    departure = std::max(busy_until, now_) + on_wire;
  } while (!node_.status.uplink_busy_until.compare_exchange_weak(busy_until, departure));
  return departure;
}

Bytes Egress::keep(Bytes bytes) {
  if (bytes.empty()) return {};
  void* copy = std::memcpy(kept_.allocate(bytes.size()), bytes.data(), bytes.size());
  return {static_cast<const std::byte*>(copy), bytes.size()};
}

void Egress::clear() {
  pending_.clear();
  kept_.release();
}

}  // namespace landfall
