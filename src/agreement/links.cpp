#include "agreement/links.hpp"

namespace landfall {
namespace {

/// Long enough that most acknowledgments ride with the next vote or decision.
constexpr Duration kAckDelay = std::chrono::microseconds(500);

}  // namespace

Links::Links(const Node& node, Egress& egress, std::uint64_t first_number)
    : node_(node),
      egress_(egress),
      counts_(node.status.threads[kControl].counts),
      first_number_(first_number) {}

Links::Link& Links::link(int node) {
  const auto found = links_.find(node);
  if (found != links_.end()) return found->second;
  return links_.emplace(node, Link{{node, first_number_, kAckDelay, counts_}, {}}).first->second;
}

void Links::send(int node, Kind kind, const VoteMessage& paper, Time now) {
  Message message{kind, {}};
  paper.write(message.bytes);
  Link& to = link(node);
  to.backlog.push(std::move(message));
  transmit(to, now);
  if (to.channel.ack_due() != kNever) to.channel.send_ack(egress_);
}

void Links::transmit(Link& link, Time now) {
  Outbox<Message>& outbox = link.channel.outbox;
  const auto emit = [&](std::uint64_t number, Kind kind, Bytes kept) {
    egress_.send(link.channel.node(), {.kind = kind, .number = number, .stamp = stamp_of(now)},
                 kept);
  };
  outbox.resend(now, [&](std::uint64_t number, const Message& message) {
    counts_.resent.add();
    emit(number, message.kind, egress_.keep(message.bytes));
  });
  while (!link.backlog.empty() && outbox.room() != 0) {
    if (outbox.empty()) outbox.path().begin_waiting(now);
    const Kind kind = link.backlog.front().kind;
    const Bytes kept = egress_.keep(link.backlog.front().bytes);
    emit(outbox.add(link.backlog.pop(), false, now), kind, kept);
  }
  schedule(link);
}

void Links::receive(const Datagram& datagram, Time now, const Receiver& receiver) {
  const Header& header = datagram.header;
  Link& from = link(header.node);
  std::optional<VoteMessage> paper;
  if (header.kind == Kind::ack) {
    if (!from.channel.outbox.acknowledge(datagram, now, [](const Message&) {}))
      counts_.rejected.add();
  } else if (header.kind == Kind::probe) {
    from.channel.answer(header, now);
  } else {
    from.channel.receive(header, now, [&] {
      Bytes payload = datagram.payload;
      if (header.kind == Kind::vote || header.kind == Kind::decision)
        paper = VoteMessage::read(payload);
      return paper.has_value();
    });
  }
  transmit(from, now);
  if (!paper) return;
  counts_.control_messages.add();
  receiver(header.node, header.kind, std::move(*paper));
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
      channel.send_probe(egress_, channel.outbox.path().take_probe(now), max_payload(node_.job.mtu),
                         now);
    }
    schedule(each);
  }
}

int Links::silent_node(Duration limit) const {
  for (const auto& [node, each] : links_) {
    if (!each.channel.outbox.empty() && each.channel.outbox.path().silence() >= limit) return node;
  }
  return -1;
}

Unanswered Links::longest_wait() const {
  Unanswered longest;
  for (const auto& [node, each] : links_) {
    if (!each.channel.outbox.empty())
      longest.keep_longer({each.channel.outbox.path().heard_at(), node});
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
