#pragma once

#include <optional>

#include "shm/node.hpp"
#include "shm/node_memory.hpp"

namespace landfall {

/// A rank's one-sided operations, as work requests for its lane. Nothing here waits: a call that
/// finds no room does less or nothing, and its caller tries again after reap(). After any answer
/// that means "not yet", the rank's bell rings when the answer may have changed.
class OneSided {
 public:
  /// Operations are numbered from 1 as they begin. All the requests of one carry its number.
  using Serial = std::uint64_t;

  /// An operation, and the place in the target's heap where its next request starts.
  struct Remote {
    Serial serial;
    int target;
    std::uint64_t offset;
  };

  /// It stages up to `staging_bytes`, and more for a node whose round trip needs that.
  OneSided(const Node& node, int local, const NodeMemory& memory, std::uint64_t staging_bytes);

  /// Reads a neighbour's heap at once. False if the get must go to the lane instead.
  bool load(int target, std::uint64_t offset, std::span<std::byte> destination) const;

  Remote begin(int target, std::uint64_t offset) { return {++begun_, target, offset}; }

  // These stage as much as there is room for, and move both their arguments past it. True when
  // nothing is left. It is reap() that writes to `destination`.
  bool put(Remote& remote, Bytes& source);
  bool get(Remote& remote, std::span<std::byte>& destination);
  /// A write from, or a read into, this rank's own memory. The lane uses `local` until it is done.
  bool post_in_place(Opcode opcode, const Remote& remote, const Extent& local);
  /// A signal takes effect after everything earlier to its target. If the atomic fetches, reap()
  /// writes the word to `old`.
  bool atomic(const Remote& remote, const Operands& operands, bool is_signal, void* old = nullptr);

  /// For a write that the rank has made to its own heap, in place of its lane.
  void wake_watchers() const { node_.waker.wake_rank(queues_.caller_bell); }

  void fence(int target) { targets_[target].has_new_fence = true; }
  void fence_all() { ++fence_all_count_; }

  /// Stands for all that has begun so far. A flush need not wait for what other threads add.
  Serial mark() const { return begun_; }
  bool is_flushed(int target, Serial mark = UINT64_MAX) const;
  bool is_all_flushed(Serial mark = UINT64_MAX) const;
  /// Whether all that an operation has posted is complete.
  bool is_done(Serial operation) const;
  /// Whether neither the lane nor reap() will touch `extent`, which the program has at `address`.
  bool is_done_with(const Extent& extent, const std::byte* address) const;

  /// Takes note of what has completed, and delivers what was fetched. Does nothing once the job has
  /// halted, since a program frees its buffers after an error.
  void reap();

 private:
  using Index = std::uint16_t;

  struct Target {
    std::uint64_t fence_all_count = 0;  ///< At its last request.
    std::uint32_t open = 0;
    bool has_new_fence = false;  ///< Since its last request.
    bool is_fenced = false;      ///< Since `open` last rose from 0.
  };

  /// What only the rank knows of a request.
  struct Open {
    Serial serial = 0;  ///< 0 while it is free.
    std::byte* destination = nullptr;
  };

  /// Requests or buffers. A node gets no more than remain free, so a slow one cannot take them all.
  class Pool {
   public:
    Pool(std::size_t size, int nodes);
    bool has_room(int node) const { return held_[node] < free_.size(); }
    std::size_t held(int node) const { return held_[node]; }
    std::size_t held() const { return size_ - free_.size(); }
    Index take(int node);
    void give_back(int node, Index index);

   private:
    std::size_t size_;
    std::vector<Index> free_;
    std::vector<std::uint16_t> held_;
  };

  bool has_staging_room(int node) const;
  void await_room(const Pool& pool, int node) const;
  WorkRequest* prepare(Opcode opcode, const Remote& remote, std::uint64_t bytes,
                       WorkRequest::Storage storage);
  WorkRequest* prepare_piece(Opcode opcode, Remote& remote, std::uint64_t left);
  void post(WorkRequest& request, const Open& open, bool is_signal = false);
  Order order_next(Target& target, bool is_signal) const;
  /// Whether no open request is among those that `selects(request, open)`.
  template <class Selects>
  bool none_open(Selects selects) const;
  bool needs_no_completions(std::size_t count) const;

  const Node& node_;
  const NodeMemory& memory_;
  std::size_t usual_buffers_;
  int lane_;
  RankQueues& queues_;
  std::vector<Target> targets_;
  Pool requests_;
  Pool buffers_;
  std::vector<Open> opens_;  ///< By request, up to the highest that was ever used.
  Serial begun_ = 0;
  std::uint64_t open_ = 0;
  std::uint64_t burst_bytes_ = 0;  ///< Posted since nothing was open.
  std::uint64_t fence_all_count_ = 0;
};

}  // namespace landfall
