#pragma once

#include <optional>

#include "shm/node.hpp"

namespace landfall {

/// A rank's one-sided operations, cut into cells. Nothing here waits: a call that finds no room
/// returns nothing, and its caller tries again after reap().
class OneSided {
 public:
  using CellIndex = std::uint16_t;

  OneSided(const JobMap& job, int rank, RankQueues& queues, Waker& waker);

  /// Copies as much as there is room for, and returns how many bytes.
  std::size_t put(int target, std::uint64_t offset, Bytes source);
  /// At most kStagingBytes. Collect the answer with take_reply().
  std::optional<CellIndex> get(int target, std::uint64_t offset, std::uint32_t bytes);
  /// A signal takes effect after everything earlier to `target`. If the request fetches, collect
  /// the answer with take_reply().
  std::optional<CellIndex> atomic(int target, std::uint64_t offset, const Operands& request,
                                  bool is_signal);
  /// False until the answer is there. Then copies it and frees the cell.
  bool take_reply(CellIndex cell, std::span<std::byte> destination);

  void fence(int target) { targets_[target].fenced = targets_[target].open != 0; }
  void fence_all() { ++fence_all_count_; }

  /// Stands for all that has been posted so far. A flush need not wait for what other threads add.
  std::uint64_t mark() const { return posted_; }
  bool is_flushed(int target, std::uint64_t mark = UINT64_MAX) const {
    return targets_[target].open == 0 || has_landed(mark, target);
  }
  bool is_all_flushed(std::uint64_t mark = UINT64_MAX) const {
    return open_ == 0 || has_landed(mark, std::nullopt);
  }

  /// Takes note of what has completed.
  void reap();

 private:
  struct Target {
    std::uint64_t fence_all_count = 0;  ///< When `open` last rose from 0.
    std::uint32_t open = 0;
    bool fenced = false;
  };

  /// Cells or buffers. A node gets no more than remain free, so a slow one cannot take them all.
  class Pool {
   public:
    Pool(std::size_t size, int nodes);
    bool has_room(int node) const { return held_[node] < free_.size(); }
    std::uint16_t take(int node);
    void give_back(int node, std::uint16_t index);

   private:
    std::vector<std::uint16_t> free_;
    std::vector<std::uint16_t> held_;
  };

  std::optional<CellIndex> prepare(Action action, int target, std::uint64_t offset,
                                   const Operands& request);
  void post(CellIndex index, bool is_signal);
  void free(CellIndex index);
  /// Given that something to `target` is open: whether all of that came after `mark`.
  bool has_landed(std::uint64_t mark, std::optional<int> target) const;

  const JobMap& job_;
  int lane_;
  RankQueues& queues_;
  Waker& waker_;
  std::vector<Target> targets_;
  Pool cells_;
  Pool buffers_;
  std::vector<bool> answered_;
  std::vector<std::uint64_t> posted_as_;  ///< By cell: its count from 1 while it is open, or 0.
  std::uint64_t posted_ = 0;
  std::uint64_t open_ = 0;
  std::uint64_t fence_all_count_ = 0;
};

}  // namespace landfall
