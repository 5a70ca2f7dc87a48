#pragma once

#include "shm/node.hpp"
#include "transport/transport.hpp"

namespace landfall {

/// The target's side of one lane. It reaches the symmetric heaps of the node's ranks.
class Landing final : public LocalHeaps {
 public:
  explicit Landing(const Node& node) : node_(node), is_written_(node.ranks.size()) {}

  bool contains(int target, std::uint64_t offset, std::uint64_t bytes) const override;
  void write(int target, std::uint64_t offset, Bytes bytes, bool is_bulk) override;
  Bytes read(int target, std::uint64_t offset, std::uint64_t bytes) const override;
  std::uint64_t atomic(int target, std::uint64_t offset, const Operands& operands) override;

  /// Wakes the threads that wait for a heap to change, where one has since the last call.
  void wake_watchers();

 private:
  std::byte* begin_write(int target, std::uint64_t offset);

  const Node& node_;
  std::vector<bool> is_written_;
  std::vector<int> written_;
};

}  // namespace landfall
