#include "transport/emulation/emulated_link.hpp"

#include <algorithm>

namespace landfall {
namespace {

/// An emulated switch drops data that would wait longer.
constexpr Duration kLongestWait = std::chrono::milliseconds(50);

void flip_bit(Header& header, std::span<std::byte> payload, std::uint64_t draw) {
  const std::size_t at = draw / 8 % (sizeof header + payload.size());
  std::byte& byte =
      at < sizeof header ? reinterpret_cast<std::byte*>(&header)[at] : payload[at - sizeof header];
  byte ^= std::byte{1} << draw % 8;
}

}  // namespace

void EmulatedLink::begin(Time now) {
  now_ = now;
  for (; deadline() <= now; delayed_.erase(delayed_.begin())) {
    Delayed& due = delayed_.begin()->second;
    due.datagram.payload = keep(due.payload);
    pass(due.datagram);
  }
}

void EmulatedLink::send(const Outgoing& datagram) {
  impair(datagram);
  if (!random_.chance(profile_.duplicate)) return;
  // The original may commit its step, and so give the block back, before this one leaves.
  Outgoing copy = datagram;
  copy.payload = keep(datagram.payload);
  impair(copy);
}

void EmulatedLink::send_alike(const Outgoing& first, std::size_t count) {
  const bool only_reorders = profile_.delay == Duration{} && profile_.rate == 0 &&
                             profile_.loss == 0 && profile_.duplicate == 0 && profile_.corrupt == 0;
  const double reorder = profile_.jitter > Duration::zero() ? profile_.reorder : 0;
  const std::size_t size = first.payload.size();
  for (std::size_t index = 0; index < count; ++index) {
    const auto move_on = [&](Outgoing& datagram) {
      datagram.header.number += index;
      datagram.header.address.offset += index * size;
      datagram.payload = {first.payload.data() + index * size, size};
    };
    // Most need only one draw, and are made where they stay.
    if (Random ahead = random_; only_reorders && held_ == 0 && !ahead.chance(reorder)) {
      random_ = ahead;
      move_on(pending_.emplace_back(first));
    } else {
      Outgoing datagram = first;
      move_on(datagram);
      send(datagram);
    }
  }
}

void EmulatedLink::impair(const Outgoing& datagram) {
  if (random_.chance(profile_.loss)) return;
  const std::optional<Time> departure = pass_rate_limit(datagram);
  if (!departure) return;

  Time due = *departure + profile_.delay;
  const bool is_drawn = profile_.jitter > Duration::zero() && random_.chance(profile_.reorder);
  const bool is_brief = is_drawn && profile_.is_light && is_of_step(datagram.header);
  if (is_drawn && !is_brief)
    due += std::chrono::duration_cast<Duration>(profile_.jitter * random_.fraction());
  const bool corrupt = random_.chance(profile_.corrupt);
  if (due == now_ && !corrupt) {
    if (!is_brief) return pass(datagram);
    // A socket waits out the hold itself, since no timer is that exact.
    if (!is_on_fabric_) return hold(datagram);
  }
  if (is_brief) due += kBriefHold;
  Delayed copy{datagram, {datagram.payload.begin(), datagram.payload.end()}};
  if (corrupt) {
    copy.datagram.header = datagram.sealed_header();
    copy.datagram.is_sealed = true;
    flip_bit(copy.datagram.header, copy.payload, random_.next());
  }
  delayed_.emplace(due, std::move(copy));
}

/// Whether it carries only blocks or votes, or speaks only of those.
bool EmulatedLink::is_of_step(const Header& header) const {
  return thread_ == kRankSocket || header.kind == Kind::message ||
         (header.kind < Kind::ack && header.address.region != 0);
}

void EmulatedLink::hold(const Outgoing& datagram) {
  pending_.emplace_back(datagram).is_held = true;
  ++held_;
}

/// What is held for the same peer follows at once, and so stays in its train.
void EmulatedLink::pass(const Outgoing& datagram) {
  if (held_ == 0) return pending_.push_back(datagram);
  const auto first_held = pending_.insert(pending_.end() - std::ptrdiff_t(held_), datagram) + 1;
  const auto still_held = std::stable_partition(
      first_held, pending_.end(), [&](const Outgoing& each) { return each.peer == datagram.peer; });
  for (Outgoing& passed : std::span(first_held, still_held)) passed.is_held = false;
  held_ = pending_.end() - still_held;
}

std::optional<Time> EmulatedLink::pass_rate_limit(const Outgoing& datagram) {
  const Header& header = datagram.header;
  // Signs of life go first, as on a link with priorities: a slow link is not a silent one.
  const bool urgent = thread_ == kControl || header.kind == Kind::ack ||
                      header.kind == Kind::message || (header.flags & kFullProbe) != 0;
  if (profile_.rate == 0 || urgent) return now_;
  // A probe must not overtake the data that it asks about. It takes none of the rate, or probes to
  // many peers could keep the queue so long that all data is dropped.
  if (header.kind == Kind::probe) return std::max(busy_until_.load(), now_);

  const Duration on_wire(datagram.size() * 8 * 1'000'000'000 / profile_.rate);
  Time busy_until = busy_until_.load();
  Time departure;
  do {
    if (busy_until > now_ + kLongestWait) return std::nullopt;
    departure = std::max(busy_until, now_) + on_wire;
  } while (!busy_until_.compare_exchange_weak(busy_until, departure));
  return departure;
}

Bytes EmulatedLink::keep(Bytes bytes) {
  if (bytes.empty()) return {};
  void* copy = std::memcpy(kept_.allocate(bytes.size()), bytes.data(), bytes.size());
  return {static_cast<const std::byte*>(copy), bytes.size()};
}

void EmulatedLink::clear() {
  pending_.clear();
  held_ = 0;
  kept_.release();
}

}  // namespace landfall
