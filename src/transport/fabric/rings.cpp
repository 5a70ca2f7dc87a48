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
  link.retry_at = {};
  if (event.kind == failed) {
    link.has_failed = true;
    if (!failure_) failure_ = {peer, now, std::string(event.reason)};
  } else if (event.kind == sent) {
    --link.unsent_writes;
    if (label.cells() != 0) link.writer.on_sent(label);
  } else if (label.cells() == 0) {
    link.writer.on_arrived(label);
  } else {
    arrivals_.push(event.label);
  }
}

std::size_t Rings::read_frame(Label label, std::span<std::byte> room) {
  Link& link = touch(label.sender());
  const std::optional<std::uint64_t> position = link.reader.accept(label);
  if (!position) return 0;
  link.writer.on_arrived(label);

  const Bytes cells =
      card_.memory().subspan(layout_.ring(self_, link.peer) + layout_.offset_of(*position),
                             layout_.room_at(*position, label.cells()));
  Bytes frame = cells;
  const FrameSize size = take<FrameSize>(frame).value_or(0);
  frame = frame.first(std::clamp(size, sizeof size, cells.size()) - sizeof size);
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

void Rings::send(std::span<const Outgoing> datagrams, Time now) {
  for (const Outgoing& datagram : datagrams) {
    Link& link = touch(datagram.peer);
    if (link.has_failed) continue;
    link.writer.add(datagram);
    // At once, so that the card works while the next frame is packed.
    if (link.writer.has_full_frame()) write_frame(link, now);
  }
  deadline_ = kNever;
  std::erase_if(busy_, [&](Link* link) {
    flush(*link, now);
    // Whatever else holds up a link ends with an event of the card.
    link->is_listed = link->retry_at > now;
    if (link->is_listed) deadline_ = std::min(deadline_, link->retry_at);
    return !link->is_listed;
  });
}

void Rings::flush(Link& link, Time now) {
  do {
    link.writer.refill();
  } while (link.writer.next() != nullptr && write_frame(link, now));
  if (!link.reader.must_return()) return;
  const Label label = Label::of_return(self_, link.reader.next_total());
  write(link, {link.peer, 0, 0, RingLayout::kSpareBytes, label.bits()}, now);
}

bool Rings::write_frame(Link& link, Time now) {
  const RingWriter::Frame& frame = *link.writer.next();
  const std::size_t offset = layout_.offset_of(frame.position);
  const Label label = Label::of_frame(self_, frame.position, frame.cells,
                                      std::min(link.reader.owed_quarters(), Label::kMostQuarters));
  const bool is_taken = write(link,
                              {link.peer, layout_.mirror(self_, link.peer) + offset,
                               layout_.ring(link.peer, self_) + offset, frame.bytes, label.bits()},
                              now);
  if (is_taken) link.writer.on_written();
  return is_taken;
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
  link.reader.on_written(Label(write.label));
  return true;
}

}  // namespace landfall
