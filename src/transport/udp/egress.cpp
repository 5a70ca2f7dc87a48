#include "transport/udp/egress.hpp"

namespace landfall {
namespace {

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
  while (deadline() <= now) {
    const Delayed& due = delayed_.begin()->second;
    pending_.push_back({due.header, keep(due.payload), due.node});
    delayed_.erase(delayed_.begin());
  }
}

void Egress::send(int node, const Header& header, Bytes payload) {
  Outgoing datagram{header, payload, node};
  seal(datagram.header, payload, node_.job.key, self_, node, thread_);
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
