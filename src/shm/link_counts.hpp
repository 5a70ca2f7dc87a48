#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <utility>
#include <vector>

#include "shm/job_map.hpp"
#include "shm/rails.hpp"

namespace landfall {

/// What a node has exchanged with one other node on one rail. Only `landfall status` and the
/// timeline read it.
template <class Number>
struct LinkTotals {
  /// Class n holds the waits from 2^(n-1) up to 2^n times this. The last has no upper end.
  static constexpr Duration kWaitUnit = std::chrono::microseconds(32);
  static constexpr std::size_t kWaitClasses = 16;

  Number sent_bytes{};
  Number received_bytes{};
  Number datagrams{};
  Number lost{};
  /// How many bursts of datagrams waited for how long on their way to the other node.
  std::array<Number, kWaitClasses> waits{};

  /// Calls `use` with each number, and the same one of `other`.
  void pair_with(auto& other, auto use) {
    use(sent_bytes, other.sent_bytes);
    use(received_bytes, other.received_bytes);
    use(datagrams, other.datagrams);
    use(lost, other.lost);
    for (std::size_t i = 0; i < kWaitClasses; ++i) use(waits[i], other.waits[i]);
  }
};

/// The sums over a node's sockets, by rail and then by the other node.
using LinkCounts =
    std::array<std::array<LinkTotals<std::atomic<std::uint64_t>>, kMaxNodes>, kMaxRails>;

/// Counts for one socket, and adds to the node's LinkCounts only now and then, so that sockets do
/// not fight for their cache lines.
class LinkMeter {
 public:
  LinkMeter(LinkCounts& shared, const JobMap& job) : shared_(shared), nodes_(job.nodes) {
    recent_.resize(static_cast<std::size_t>(std::max(job.rails, 1)) * job.nodes);
  }

  void on_send(int node, int rail, std::size_t bytes, std::size_t datagrams = 1) {
    Recent& link = of(node, rail);
    link.sent_bytes += datagrams * bytes;
    link.datagrams += datagrams;
    if (link.timed != 0 && (bytes >= kLargeDatagram || link.timed >= kMostTimed)) link.end_burst();
  }
  void on_receive(int node, int rail, std::size_t bytes) { of(node, rail).received_bytes += bytes; }
  /// `rail` is the one that lost the datagram, whichever takes it next.
  void on_loss(int node, int rail) { ++of(node, rail).lost; }
  /// A datagram to `node` took so much longer than the fastest on that rail.
  void on_queueing(int node, int rail, Duration wait) {
    Recent& link = of(node, rail);
    ++link.timed;
    link.longest = std::max(link.longest, static_cast<std::uint32_t>(wait / Recent::kWaitUnit));
  }

  /// Call in each pass.
  void show_if_due(Time now) {
    if (now < due_ || !has_news_) return;
    due_ = now + kPeriod;
    has_news_ = false;
    for (std::size_t i = 0; i < recent_.size(); ++i) {
      if (recent_[i].sent_bytes == 0 && recent_[i].received_bytes == 0) continue;
      recent_[i].pair_with(shared_[i / nodes_][i % nodes_], [](std::uint32_t& own, auto& sum) {
        if (own != 0) sum.fetch_add(std::exchange(own, 0), std::memory_order_relaxed);
      });
    }
  }

 private:
  /// No socket moves 4 GB in a period.
  struct Recent : LinkTotals<std::uint32_t> {
    /// Only its longest wait counts. The votes that follow a burst find the queue empty, and would
    /// outnumber its blocks.
    void end_burst() {
      ++waits[std::min<std::size_t>(std::bit_width(longest), kWaitClasses - 1)];
      timed = longest = 0;
    }

    std::uint32_t timed = 0;
    std::uint32_t longest = 0;
  };

  static constexpr std::size_t kLargeDatagram = 512;
  static constexpr std::uint32_t kMostTimed = 16;
  static constexpr Duration kPeriod = std::chrono::milliseconds(100);

  Recent& of(int node, int rail) {
    has_news_ = true;
    return recent_[rail * nodes_ + node];
  }

  LinkCounts& shared_;
  std::size_t nodes_;
  std::vector<Recent> recent_;
  Time due_;
  bool has_news_ = false;
};

}  // namespace landfall
