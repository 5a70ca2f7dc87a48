#pragma once

#include <string_view>

#include "landfall/error.hpp"
#include "shm/rank_queues.hpp"

namespace landfall {

/// A total that one thread writes and any process reads.
class Count {
 public:
  void add(std::uint64_t amount = 1) { value_.store(get() + amount, std::memory_order_relaxed); }
  std::uint64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> value_;
};

/// One thread's share of the public Counters.
struct alignas(kCacheLine) Counts {
  Count datagrams;
  Count udp_bytes;
  Count resent;
  Count duplicates;
  Count reordered;
  Count rejected;
  Count control_messages;
};

inline Text to_text(std::string_view words) {
  Text text{};
  words.copy(text.data(), text.size() - 1);
  return text;
}

/// Why the job ended.
struct Cause {
  Code code;
  std::int32_t rank;
  std::int32_t node;
  Text message;
};

/// What one of the engine's threads shows to the others and to the ranks.
struct ThreadStatus {
  alignas(kCacheLine) std::atomic<std::uint32_t> asleep;
  std::atomic<Time> rung_at;
  /// Odd while a lane may be writing to a heap.
  alignas(kCacheLine) std::atomic<std::uint64_t> pass;
  alignas(kCacheLine) std::atomic<std::uint32_t> halted;
  std::atomic<std::uint32_t> silent_node;  ///< 1 + a node that does not answer this lane, or 0.
  Counts counts;
};

/// The control thread's place after the lanes, in every table of the engine's threads.
inline constexpr int kControl = kMaxLanes;

/// All that an engine shares with every one of its ranks. All zeroes is a fresh status.
struct NodeStatus {
  enum class Ending : std::uint32_t { none, failed, left };

  alignas(kCacheLine) std::atomic<Ending> ending;
  std::atomic<std::uint32_t> halt;         ///< Tells the lanes to stop for good.
  std::atomic<std::uint32_t> ended_local;  ///< 1 + the first local rank whose process ended, or 0.
  Cause cause;                             ///< Valid once `ending` is failed.
  alignas(kCacheLine) std::atomic<std::uint64_t> beat;
  /// A bit for each rank of the job that is known to be leaving.
  std::array<std::atomic<std::uint64_t>, kMaxRanks / 64> leaving;
  std::array<ThreadStatus, kMaxLanes + 1> threads;
};

}  // namespace landfall
