#pragma once

#include "collective/membership.hpp"
#include "shm/block_orders.hpp"

namespace landfall {

/// A rank's part in an exchange as lanes read it. It serves any number of steps.
class BlockList {
 public:
  /// `blocks` are those for other nodes, by their target, with those for one node together.
  BlockList(const Membership& team, NodeMemory& memory,
            std::span<const std::pair<int, Extent>> blocks, bool is_from_root,
            const Blocks& receive, const Extent& receive_hull, std::uint64_t remote_bytes);

  /// Says of each side whether its extents are addresses in the rank's ordinary memory.
  void set_ordinary(bool send, bool receive) {
    to_write_.is_ordinary = send;
    to_open_.is_ordinary = receive;
  }

  // They lack only their region.
  const BlockOrder& to_open() const { return to_open_; }
  const BlockOrder& to_write() const { return to_write_; }
  /// The lanes count here what they have written.
  std::atomic<std::uint64_t>& landed() const {
    return *reinterpret_cast<std::atomic<std::uint64_t>*>(room_.data());
  }

 private:
  Workspace room_;  ///< The count in a cache line of its own, and then the list.
  BlockOrder to_open_;
  BlockOrder to_write_;
};

}  // namespace landfall
