#pragma once

#include <vector>

#include "shm/lazy_mapping.hpp"
#include "shm/node_status.hpp"
#include "shm/process_memory.hpp"

namespace landfall {

/// How protocol logic says that somebody has new work. It wakes nobody itself.
class Waker {
 public:
  Waker() = default;
  Waker(const Waker&) = delete;
  Waker& operator=(const Waker&) = delete;
  virtual ~Waker() = default;

  /// A lane, or kControl.
  virtual void wake_thread(int thread) = 0;
  virtual void wake_rank(Bell& bell) = 0;
};

struct LocalRank {
  int rank = 0;
  RankQueues* queues = nullptr;
  std::span<std::byte> memory;  ///< Its heap. Only in the engine, like the next two.
  const LazyMapping* private_area = nullptr;
  const ProcessMemory* ordinary_memory = nullptr;

  /// Any part of its memory. Throws if that cannot be mapped.
  std::span<std::byte> at(const Extent& extent) const {
    return extent.offset <= memory.size() ? memory.subspan(extent.offset, extent.bytes)
                                          : private_area->at(extent);
  }
  /// The same for a few kB, which takes fewer addresses.
  std::byte* at_small(const Extent& extent) const {
    return extent.offset <= memory.size() ? &memory[extent.offset] : private_area->at_small(extent);
  }
  /// The same for one use, which takes no addresses for good.
  void visit(const Extent& extent, const std::function<void(std::byte*)>& use) const {
    extent.offset <= memory.size() ? use(&memory[extent.offset]) : private_area->visit(extent, use);
  }
};

/// One node, as the protocol logic of its engine or of a rank sees it.
struct Node {
  const JobMap& job;
  int index;
  NodeStatus& status;
  Waker& waker;
  std::vector<LocalRank> ranks;

  /// Orders all that the caller has read and written before the look.
  bool has_halted() const {
    std::atomic_thread_fence(std::memory_order_seq_cst);
    return status.halt.load() != 0;
  }

  /// Call after a write to that rank's symmetric memory.
  void wake_watchers(int local) const {
    RankQueues& queues = *ranks[local].queues;
    // A read-modify-write, so that a thread that is just starting to watch sees the new bytes.
    if (queues.watchers.fetch_add(0) != 0) waker.wake_rank(queues.caller_bell);
  }

  /// Tells the lanes and ranks to stop for good. Each lane says on the status when it has.
  void halt_lanes() const {
    status.halt.store(1);
    for (int lane = 0; lane < job.lanes; ++lane) waker.wake_thread(lane);
  }
};

}  // namespace landfall
