#pragma once

#include "transport/udp/egress.hpp"
#include "transport/udp/outbox.hpp"

namespace landfall {

/// Reliable, unordered, at-most-once delivery between two sockets.
template <class Item>
class Channel {
 public:
  Channel(int node, std::uint64_t first_number, Duration ack_delay, Counts& counts,
          Pacer* pacer = nullptr)
      : outbox(first_number, ack_delay + ack_delay / 2, pacer),
        inbox(first_number),
        node_(node),
        ack_delay_(ack_delay),
        counts_(counts) {}

  int node() const { return node_; }

  /// Hands a numbered datagram to `deliver` unless it came before. One that `deliver` refuses is
  /// not acknowledged.
  template <class Deliver>
  void receive(const Header& header, Time now, Deliver deliver) {
    const Inbox::Arrival arrival = inbox.classify(header.number);
    if (arrival == Inbox::Arrival::duplicate) {
      counts_.duplicates.add();
      answer(header, now);
    } else if (arrival == Inbox::Arrival::fresh && deliver()) {
      if (inbox.accept(header)) counts_.reordered.add();
      ack_by(now + ack_delay_);
    } else {
      counts_.rejected.add();
    }
  }

  /// Acknowledges a probe or a duplicate without delay.
  void answer(const Header& header, Time now) {
    inbox.notice(header);
    ack_by(now);
  }

  void ack_by(Time time) { ack_due_ = std::min(ack_due_, time); }
  Time ack_due() const { return ack_due_; }

  /// `ack` may bring credit.
  void send_ack(Egress& egress, Header ack = {}) {
    std::array<std::uint64_t, kReach / 64 + 1> words;
    const Bytes bits = inbox.describe(ack, words);
    egress.send(node_, ack, egress.keep(bits));
    ack_due_ = kNever;
  }

  /// The probe that is due, as far as the socket's budget allows. Call only while the channel
  /// waits.
  Path::Probe take_probe(Egress& egress, Time now) {
    Path& path = outbox.path();
    const Path::Probe probe = path.take_probe(now);
    if (probe == Path::Probe::none) return probe;
    ProbeBudget& budget = egress.probes();
    if (probe == Path::Probe::full) {
      if (!egress.is_overloaded() &&
          budget.take_full(node_, egress.node_of(node_), now, path.full_probe_at()))
        return probe;
      path.on_refused(now);
    }
    return budget.take_small(now) ? Path::Probe::small : Path::Probe::none;
  }

  /// `full_payload` is the size of the largest payload that this channel may carry. A full probe is
  /// only as large as a datagram that every path must take.
  void send_probe(Egress& egress, Path::Probe probe, std::size_t full_payload, Time now,
                  std::uint64_t demand = 0, std::uint64_t window = 0) {
    static constexpr std::array<std::byte, kSmallestMtu - kIpAndUdpHeaders - sizeof(Header)>
        kZeroes = {};
    if (probe == Path::Probe::none) return;
    if (const auto futile = outbox.take_futility()) {
      egress.on_black_hole(node_, full_payload, futile->items > futile->rounds + 1,
                           outbox.path().round_trip());
      outbox.path().on_progress(now);  // The next try deserves a quick answer.
    }
    const bool full = probe == Path::Probe::full;
    const std::uint8_t flags = full ? kFullProbe : 0;
    egress.send(node_,
                {.kind = Kind::probe,
                 .flags = flags,
                 .number = ++probes_,
                 .stamp = stamp_of(now),
                 .target = egress.wall_stamp(now),
                 .offset = demand,
                 .window = window},
                Bytes(kZeroes).first(full ? std::min(full_payload, kZeroes.size()) : 0));
  }

  Outbox<Item> outbox;
  Inbox inbox;

 private:
  int node_;
  Duration ack_delay_;
  Counts& counts_;
  Time ack_due_ = kNever;
  std::uint64_t probes_ = 0;
};

}  // namespace landfall
