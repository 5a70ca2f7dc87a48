#pragma once

#include "base/block_part.hpp"
#include "shm/job_map.hpp"
#include "shm/slot.hpp"

namespace landfall {

/// The lane that runs the Teller.
inline constexpr int kTellersLane = 0;

/// One block of a rank for another node, in the list that lanes read.
struct ListedBlock {
  Extent extent;
  std::uint16_t node;
  std::uint16_t target;  ///< A local rank there.
  std::uint16_t lane;
};

/// What a rank tells all its node's lanes about one step. Extents lie in the rank's memory.
struct alignas(kCacheLine) BlockOrder {
  /// The last two are a leader's, for the Teller. Their `region` is a context, and `hull` its Slot.
  enum class Kind : std::uint8_t { open, write, commit, cancel, entered, voted };

  Kind kind = Kind::open;
  bool is_ordinary = false;  ///< The hull and the blocks are addresses in the rank's process.
  std::uint64_t region = 0;
  Extent hull;  ///< Of the blocks that land, or of those that are listed.

  // To open.
  Blocks blocks;
  std::uint64_t bytes = 0;    ///< That come from other nodes.
  std::uint64_t landed = 0;   ///< The offset of an atomic count of those.
  std::uint16_t targets = 0;  ///< The step's members on this node.
  bool is_bulk = false;       ///< More than the rank's cache would keep.

  // To write.
  std::uint16_t lanes =
      0;  ///< A bit for each that has blocks. The list may not outlast the others.
  bool is_by_reference = false;  ///< The kernel is to copy as little of the blocks as it can.
  std::uint32_t source = 0;
  Extent list;
  BlockPart part;  ///< Of each listed block.
};

/// A rank's orders, each of which every lane reads. All zeroes is an empty ring.
struct BlockOrderRing {
  static constexpr std::size_t kCapacity = 32;

  struct alignas(kCacheLine) Total : std::atomic<std::uint64_t> {};

  Total written;
  Total is_awaited;  ///< 1 if the rank wants to be woken when a lane has read more.
  std::array<Total, kMaxLanes> read;  ///< By lane. It has carried out so many.
  std::array<BlockOrder, kCapacity> orders;
};

}  // namespace landfall
