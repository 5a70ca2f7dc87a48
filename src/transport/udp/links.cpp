#include "transport/udp/links.hpp"

#include "base/assert.hpp"

namespace landfall {
namespace {

/// Long enough that most acknowledgments ride with the next vote or decision.
constexpr Duration kAckDelay = std::chrono::microseconds(500);
constexpr std::size_t kLargestMessage = kSmallestMtu - kIpAndUdpHeaders - sizeof(Header);

}  // namespace

Links::Links(Egress& egress, Counts& counts, std::uint64_t first_number)
    : egress_(egress), counts_(counts), first_number_(first_number) {}

Links::Link& Links::link(int node) {
  const auto found = links_.find(node);
  if (found != links_.end()) return found->second;
  return links_.emplace(node, Link{{node, first_number_, kAckDelay, counts_}, {}}).first->second;
}

void Links::send(int node, Bytes message, Time now) {
  LANDFALL_ASSERT(message.size() <= kLargestMessage);
  Link& to = link(node);
  to.backlog.push({message.begin(), message.end()});
  transmit(to, now);
  if (to.channel.ack_due() != kNever) to.channel.send_ack(egress_);
}

void Links::transmit(Link& link, Time now) {
  Outbox<Message>& outbox = link.channel.outbox;
  const auto emit = [&](std::uint64_t number, Bytes kept) {
    egress_.send(link.channel.node(),
                 {.kind = Kind::message,
                  .number = number,
                  .stamp = stamp_of(now),
                  .target = egress_.wall_stamp(now)},
                 kept);
  };
  outbox.resend(now, [&](std::uint64_t number, const Message& message) {
    counts_.resent.add();
    emit(number, egress_.keep(message));
  });
  while (!link.backlog.empty() && outbox.room() != 0) {
    if (outbox.empty()) outbox.path().begin_waiting(now);
    const Bytes kept = egress_.keep(link.backlog.front());
    emit(outbox.add(link.backlog.pop(), false, now), kept);
  }
  schedule(link);
}

void Links::receive(const Datagram& datagram, Time now, const Receiver& receiver) {
  const Header& header = datagram.header;
  Link& from = link(header.node);
  if (header.kind == Kind::ack) {
    if (!from.channel.outbox.acknowledge(datagram, now, [](const Message&) {}))
      counts_.rejected.add();
  } else if (header.kind == Kind::probe) {
    from.channel.answer(header, now);
  } else {
    from.channel.receive(header, now, [&] {
      if (header.kind != Kind::message || !receiver(datagram.payload)) return false;
      counts_.control_messages.add();
      return true;
    });
  }
  transmit(from, now);
}

void Links::schedule(const Link& link) {
  next_poll_ = std::min(next_poll_, link.channel.ack_due());
  const Outbox<Message>& outbox = link.channel.outbox;
  if (!outbox.empty()) next_poll_ = std::min(next_poll_, outbox.path().deadline());
}

void Links::poll(Time now, bool hurry) {
  if (now < next_poll_ && !hurry) return;
  next_poll_ = kNever;
  for (auto& [node, each] : links_) {
    Channel<Message>& channel = each.channel;
    if (channel.ack_due() <= now || (hurry && channel.ack_due() != kNever))
      channel.send_ack(egress_);
    if (!channel.outbox.empty()) {
      channel.send_probe(egress_, channel.take_probe(egress_, now), kLargestMessage, now);
    }
    schedule(each);
  }
}

PathSilence Links::longest_silence(Time now) const {
  PathSilence longest;
  for (const auto& [node, each] : links_) {
    if (!each.channel.outbox.empty())
      longest.keep_longer(each.channel.outbox.path().silence(now), node);
  }
  return longest;
}

std::vector<int> Links::awaited() const {
  std::vector<int> nodes;
  for (const auto& [node, each] : links_) {
    if (!each.channel.outbox.empty()) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace landfall
