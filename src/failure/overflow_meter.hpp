#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/time.hpp"

namespace landfall {

/// Tells a slow port that overflows from a path that loses at random, by the heartbeats and alarms
/// that arrive. A full port delays the datagrams next to those that it drops. If it has hardly any
/// queue, it shows by dropping most of what it is offered. A gap alone is not enough, since a cut
/// or a pause makes one too.
class OverflowMeter {
 public:
  explicit OverflowMeter(int nodes) : ways_(nodes) {}

  /// A datagram carries how many have been sent to its node. Small ones are also counted apart, and
  /// other ones have 0 there.
  struct Tally {
    std::uint64_t all = 0;
    std::uint64_t small = 0;
  };

  Tally count(int node, bool is_small) {
    Tally& sent = ways_[node].sent;
    return {++sent.all, is_small ? ++sent.small : 0};
  }

  /// It has taken `queueing` longer than the fastest from `node`.
  void on_arrival(int node, Tally tally, Duration queueing, Time now) {
    Way& way = ways_[node];
    if (tally.all <= way.arrived.all) {
      // A port keeps the order, so the last gaps may have been no losses.
      way.excess = 0;
      return way.weigh(-kWeight);
    }
    const bool has_gap = tally.all > std::exchange(way.arrived.all, tally.all) + 1;
    const Duration before = std::exchange(way.queueing, queueing);
    const Duration longest = std::max(queueing, before);
    if (longest < kSlowPort) {
      way.weigh(-kWeight);
    } else if (has_gap) {
      // A full queue keeps its length, where late copies are late by anything.
      if (std::chrono::abs(queueing - before) < kLongQueue) way.weigh(kWeight);
    } else {
      // Once a long queue has stood for a while, one gap is enough.
      way.weigh(queueing < kLongQueue ? -1 : way.evidence + kWeight < kEnough ? 1 : 0);
    }
    // A path with a small MTU drops most of the large ones too.
    if (tally.small != 0) {
      const std::uint64_t lost = tally.small - std::exchange(way.arrived.small, tally.small) - 1;
      const int gap = static_cast<int>(std::min(lost, kLongestGapCounted));
      way.excess = std::clamp(way.excess + gap - kUsualLosses, 0, kEnough);
    }
    if (!has_gap || (way.evidence < kEnough && way.excess < kEnough)) return;
    overflows_until_ = now + kMemory;
    queueing_ = longest;
  }

  /// If a port has lately overflowed: how long its queue then was.
  std::optional<Duration> overflow(Time now) const {
    return now < overflows_until_ ? std::optional(queueing_) : std::nullopt;
  }

 private:
  /// A port that drains in about the usual period of the floods has room again for each.
  static constexpr Duration kSlowPort = std::chrono::milliseconds(40);
  static constexpr Duration kLongQueue = std::chrono::milliseconds(100);
  /// Of a gap beside a queue. Three are enough if they come close together.
  static constexpr int kWeight = 4;
  static constexpr int kEnough = 9;
  static constexpr Duration kMemory = std::chrono::seconds(2);
  /// For each arrival. Random loss of 40% has a third of that.
  static constexpr int kUsualLosses = 2;
  static constexpr std::uint64_t kLongestGapCounted = 4;

  struct Way {
    void weigh(int weight) { evidence = std::clamp(evidence + weight, 0, kEnough); }

    Tally sent;
    Tally arrived;
    Duration queueing{};
    int evidence = 0;  ///< Of gaps beside a queue.
    int excess = 0;    ///< The recent losses beyond the usual.
  };

  std::vector<Way> ways_;
  Time overflows_until_;
  Duration queueing_{};
};

}  // namespace landfall
