#pragma once

#include <atomic>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace landfall {

/// A total that one thread at a time writes and any process reads.
class Count {
 public:
  void add(std::uint64_t amount = 1) { value_.store(get() + amount, std::memory_order_relaxed); }
  std::uint64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> value_;
};

/// One socket's share of the public Counters.
struct alignas(kCacheLine) Counts {
  Count datagrams;
  Count udp_bytes;
  Count resent;
  Count duplicates;
  Count reordered;
  Count rejected;
  Count control_messages;
  // Not public: they show the engine whether the socket's reader keeps up.
  Count reads;
  Count drains;
  // Nor these: the datagrams that came in order after kLate or more, and the sum of their delays.
  Count late;
  Count late_ms;
  Count queued;      ///< Those of them that took much longer than their sender's fastest.
  Count backlogged;  ///< Nor this: the late ones on a fabric, while heartbeats were not late.
  Count overruns;    ///< Nor this: the full-size probes that came after several had not.

  /// Longer than the queues that the job's own traffic may build on a steady network.
  static constexpr Duration kLate = std::chrono::milliseconds(400);
};

}  // namespace landfall
