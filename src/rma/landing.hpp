#pragma once

#include "shm/node.hpp"
#include "transport/transport.hpp"

namespace landfall {

/// The target's side of one lane. It reaches the heaps and the ExposedMemory of the node's ranks.
class Landing final : public LocalHeaps {
 public:
  Landing(const Node& node, int lane)
      : node_(node), status_(node.status.threads[lane]), is_written_(node.ranks.size()) {}

  bool contains(int target, std::uint64_t offset, std::uint64_t bytes) const override;
  void write(int target, std::uint64_t offset, Bytes bytes, bool is_bulk) override;
  void read(int target, std::uint64_t offset, std::span<std::byte> into) override;
  Bytes view(int target, std::uint64_t offset, std::uint64_t bytes) const override;
  std::uint64_t atomic(int target, std::uint64_t offset, const Operands& operands) override;

  /// Wakes the threads that wait for a heap to change, where one has since the last call.
  void wake_watchers();
  /// Whether an access to exposed memory has failed. No later write has taken effect, and the lane
  /// must confirm nothing more. The job ends with the target's error.
  bool has_failed() const { return has_failed_; }

 private:
  ExposedMemory& exposed_of(int target) const { return node_.ranks[target].queues->exposed; }
  void note_write(int target);
  // These two need the target's lane_mutex().
  void read_exposed(int target, std::uint64_t offset, std::span<std::byte> into);
  void write_exposed(int target, std::uint64_t offset, Bytes bytes);

  const Node& node_;
  ThreadStatus& status_;
  std::vector<bool> is_written_;
  std::vector<int> written_;
  bool has_failed_ = false;
};

}  // namespace landfall
