#include "transport/fabric/rings.hpp"

#include <cstddef>
#include <utility>

namespace landfall {
namespace {

/// Little enough to stay in the core's own cache.
constexpr std::size_t kInletBytes = 2 * RingLayout::kLargestFrame;
/// All peers share the card's queue, and a few that are paused must not fill it. What has to wait
/// is packed into fuller frames.
constexpr int kMostUnsentWrites = 8;
/// Credit may grow to three socket buffers on a long path, and a sender may overdraw it by a train.
constexpr std::uint64_t kWaitingPerCredit = 4;
constexpr std::uint64_t kLeastWaiting = 1 << 20;
/// Each try may open a connection, so tries grow rarer while the card refuses.
constexpr Duration kShortestRetry = std::chrono::microseconds(100);
constexpr Duration kLongestRetry = std::chrono::milliseconds(50);
/// A connection that is begun during a cut waits a second or more for its own next try.
constexpr Duration kSparePeriod = std::chrono::milliseconds(100);
constexpr Duration kGreetingRetry = std::chrono::milliseconds(10);
/// Longer than the time between two probes.
constexpr Duration kGreetingTime = std::chrono::seconds(1);
/// Each renewal writes up to a whole ring again.
constexpr Duration kLeastRenewalGap = std::chrono::milliseconds(250);
/// A link that needs another renewal so soon has gained nothing from the last.
constexpr Duration kTimeToRecover = std::chrono::seconds(2);

}  // namespace

Rings::Rings(FabricCard& card, const RingLayout& layout, int self, std::uint64_t credit_bytes)
    : card_(card),
      layout_(layout),
      self_(self),
      most_waiting_(std::max(kWaitingPerCredit * credit_bytes, kLeastWaiting)),
      links_(layout.nodes()),
      inlet_(kInletBytes) {}

Rings::Link& Rings::touch(int peer) {
  std::unique_ptr<Link>& link = links_[peer];
  if (link == nullptr) {
    std::byte* mirror = &card_.memory()[layout_.mirror(self_, peer)];
    link = std::make_unique<Link>(Link{peer, {layout_, mirror, most_waiting_}});
  }
  if (!std::exchange(link->is_listed, true)) busy_.push_back(link.get());
  return *link;
}

const Rings::Failure* Rings::failure(int peer) const {
  const Link* link = links_[peer].get();
  return link != nullptr && link->failure ? &*link->failure : nullptr;
}

const Rings::Failure* Rings::oldest_open_failure() const {
  const Failure* oldest = nullptr;
  for (const Link* link : busy_) {
    const Failure* each = link->has_failed ? failure(link->peer) : nullptr;
    if (each != nullptr && (oldest == nullptr || each->time < oldest->time)) oldest = each;
  }
  return oldest;
}

std::span<const Bytes> Rings::receive(Time now) {
  if (arrivals_.empty()) {
    for (const FabricCard::Event& event : card_.poll()) on_event(event, now);
  }
  received_.clear();
  for (std::span room(inlet_); !arrivals_.empty() && room.size() >= RingLayout::kLargestFrame;)
    room = room.subspan(read_frame(Label(arrivals_.pop()), room));
  return received_;
}

void Rings::on_event(const FabricCard::Event& event, Time now) {
  using enum FabricCard::Event::Kind;
  const Label label(event.label);
  const int peer = event.kind == arrived ? label.sender() : event.peer;
  if (peer >= layout_.nodes() || peer == self_) return;
  Link& link = touch(peer);
  // The same frame may be on its way again, and the card has yet to read that copy.
  if (event.kind != arrived && event.connection != link.connection) return;
  if (event.kind == refused) {
    if (!link.has_failed) link.failure = {peer, now, std::string(event.reason)};
    return;
  }
  link.retry_at = {};
  if (event.kind == failed) {
    if (!std::exchange(link.has_failed, true))
      link.failure = {peer, now, std::string(event.reason)};
    link.asks = true;
    greet_until(link, kNever);
  } else if (event.kind == sent) {
    --link.unsent_writes;
    if (label.cells() != 0) link.writer.on_sent(label);
  } else if (label.is_greeting()) {
    on_greeting(link, label, now);
  } else if (label.cells() == 0) {
    on_return(link, label);
  } else {
    arrivals_.push(event.label);
  }
}

/// This end's answers may be stuck too, and it may have no probe of its own to show that.
void Rings::on_greeting(Link& link, Label label, Time now) {
  link.may_bring_strays = true;
  if (!label.asks()) return;
  link.asks = false;
  link.asked_at = now;
  greet_until(link, now + kGreetingTime);
}

void Rings::on_return(Link& link, Label label) {
  if (link.may_bring_strays) {
    Bytes word = card_.memory().subspan(layout_.ring(self_, link.peer) + layout_.total_offset());
    if (link.writer.total_in(label) > take<std::uint64_t>(word)) return;
  }
  link.writer.on_arrived(label);
}

std::size_t Rings::read_frame(Label label, std::span<std::byte> room) {
  Link& link = touch(label.sender());
  const std::optional<std::uint64_t> position = link.reader.position_of(label);
  if (!position) return 0;
  const Bytes cells =
      card_.memory().subspan(layout_.ring(self_, link.peer) + layout_.offset_of(*position),
                             layout_.room_at(*position, label.cells()));
  Bytes frame = cells;
  const FrameHead head = take<FrameHead>(frame).value_or(FrameHead{});
  // If a stray has spoilt the seal of a true frame, the ring stalls until the next renewal.
  if (link.may_bring_strays && head.seal != FrameHead::seal_of(label, *position)) return 0;
  link.reader.on_read(label, *position);
  link.writer.on_arrived(label);

  frame = frame.first(std::clamp<std::size_t>(head.bytes, sizeof head, cells.size()) - sizeof head);
  // The card may change the ring between a datagram's checksum and its landing, but not a copy.
  std::memcpy(room.data(), frame.data(), frame.size());
  Bytes rest = room.first(frame.size());
  // Whatever a spoilt frame is cut into fails its checksum, or is an old datagram.
  for (Bytes payload = rest; const auto header = take<Header>(payload); payload = rest) {
    received_.push_back(rest.first(std::min(sizeof *header + header->length, rest.size())));
    rest = rest.subspan(received_.back().size());
  }
  return round_up(frame.size(), kCacheLine);
}

void Rings::greet_until(Link& link, Time time) {
  greets_until_ = link.greets_until = std::max(link.greets_until, time);
}

void Rings::renew(int peer, Time now) {
  Link& link = touch(peer);
  if (now - link.greeted_at < kLeastRenewalGap) return;
  link.asks = now - link.asked_at >= kLeastRenewalGap;
  greet_until(link, now + kGreetingTime);
}

void Rings::send(std::span<const Outgoing> datagrams, Time now) {
  for (const Outgoing& datagram : datagrams) {
    Link& link = touch(datagram.peer);
    if (link.has_failed) continue;
    link.writer.add(datagram);
    // At once, so that the card works while the next frame is packed.
    if (link.writer.has_full_frame()) write_frame(link, now);
  }
  tend_spares(now);
  deadline_ = next_spare_;
  greets_until_ = {};
  std::erase_if(busy_, [&](Link* link) {
    if (now < link->greets_until) greet(*link, now);
    flush(*link, now);
    greets_until_ = std::max(greets_until_, link->greets_until);
    // Whatever else holds up a link ends with an event of the card.
    const Time due = std::min(link->retry_at > now ? link->retry_at : kNever,
                              link->greets_until > now ? link->greet_at : kNever);
    deadline_ = std::min(deadline_, due);
    link->is_listed = due != kNever;
    return !link->is_listed;
  });
}

/// All links share the spares.
void Rings::tend_spares(Time now) {
  if (now < greets_until_ && (next_spare_ == kNever || now >= next_spare_)) {
    card_.open_spare();
    next_spare_ = now + kSparePeriod;
  } else if (now >= next_spare_) {
    card_.close_spares();
    next_spare_ = kNever;
  }
}

void Rings::greet(Link& link, Time now) {
  if (now < link.greet_at) return;
  link.greet_at = now + kGreetingRetry;
  const Label label = Label::of_greeting(self_, link.asks);
  // If the last greeting passed and nothing after it, the path may be dropping large packets.
  const bool was_in_vain = now - link.greeted_at < kTimeToRecover;
  const FabricCard::Write greeting{.peer = link.peer,
                                   .bytes = RingLayout::kWordBytes,
                                   .label = label.bits(),
                                   .connection = link.connection + 1};
  if (!card_.write_anew(greeting, was_in_vain)) return;
  link.connection = greeting.connection;
  link.greets_until = link.retry_at = {};
  link.greeted_at = now;
  link.has_failed = false;
  link.unsent_writes = 1;
  link.writer.rewind();
  link.reader.repeat_return();
}

void Rings::flush(Link& link, Time now) {
  do {
    link.writer.refill();
  } while (link.writer.next() != nullptr && write_frame(link, now));
  if (!link.reader.must_return()) return;
  const std::uint64_t total = link.reader.next_total();
  const Label label = Label::of_return(self_, total);
  const FabricCard::Write word = to_ring(link, layout_.total_offset(), sizeof total, label);
  std::memcpy(&card_.memory()[word.from], &total, sizeof total);
  if (write(link, word, now)) link.reader.on_written(label);
}

FabricCard::Write Rings::to_ring(const Link& link, std::size_t offset, std::size_t bytes,
                                 Label label) const {
  return {link.peer,
          layout_.mirror(self_, link.peer) + offset,
          layout_.ring(link.peer, self_) + offset,
          bytes,
          label.bits(),
          link.connection};
}

bool Rings::write_frame(Link& link, Time now) {
  const RingWriter::Frame& frame = *link.writer.next();
  const Label label = frame.label.value_or(
      Label::of_frame(self_, frame.position, frame.cells,
                      std::min(link.reader.owed_quarters(), Label::kMostQuarters)));
  const bool is_new = !frame.label;
  if (is_new) link.writer.seal(FrameHead::seal_of(label, frame.position));
  if (!write(link, to_ring(link, layout_.offset_of(frame.position), frame.bytes, label), now)) {
    // The frame may yet grow, and an abandoned connection may read it meanwhile.
    if (is_new) link.writer.seal(0);
    return false;
  }
  if (is_new) link.reader.on_written(label);
  link.writer.on_written(label);
  return true;
}

bool Rings::write(Link& link, const FabricCard::Write& write, Time now) {
  if (link.has_failed || link.unsent_writes == kMostUnsentWrites || now < link.retry_at)
    return false;
  if (!card_.write(write)) {
    link.refused_since = std::min(link.refused_since, now);
    link.retry_at = now + std::clamp((now - link.refused_since) / 4, kShortestRetry, kLongestRetry);
    return false;
  }
  link.refused_since = kNever;
  ++link.unsent_writes;
  return true;
}

}  // namespace landfall
