#pragma once

#include <atomic>
#include <bit>

#include "base/bytes.hpp"
#include "shm/job_map.hpp"
#include "shm/vote_header.hpp"

namespace landfall {

// Offsets count from the start of a rank's memory: its symmetric heap, then its private area.

struct Extent {
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
};

/// The blocks that a rank sends to, or receives from, members [first, first + count) of its team.
struct Blocks {
  std::uint32_t first = 0;
  std::uint32_t count = 0;
  Extent even;  ///< The first block, if all have one size.
  std::uint64_t stride = 0;
  std::uint64_t table = 0;  ///< Otherwise the offset of `count` Extents.

  /// Whether several members get the very same bytes.
  bool is_shared() const { return table == 0 && stride == 0 && count > 1; }
  bool covers(std::uint32_t member) const { return member - first < count; }
  Extent of(std::uint32_t member, const std::byte* memory) const {
    if (table != 0) return reinterpret_cast<const Extent*>(memory + table)[member - first];
    return evenly(member);
  }
  Extent evenly(std::uint32_t member) const {
    return {even.offset + (member - first) * stride, even.bytes};
  }
};

/// A team, as its member describes it to the engine.
struct Roster {
  std::uint64_t table = 0;  ///< The members' world ranks, then their nodes in rising order.
  std::uint32_t size = 0;
  std::uint32_t member = 0;  ///< This rank.
  std::uint32_t node_count = 0;
  std::uint32_t node_position = 0;  ///< This node.
  std::uint32_t local_members = 0;

  std::span<const std::uint16_t> members(const std::byte* memory) const {
    return {reinterpret_cast<const std::uint16_t*>(memory + table), size};
  }
  std::span<const std::uint16_t> nodes(const std::byte* memory) const {
    return {members(memory).data() + size, node_count};
  }
};

/// All that the engine needs to run one rank's part of a step.
struct Descriptor {
  Blocks receive;
  std::uint32_t streaming = 0;       ///< 1 if the receive area is too large to stay in cache.
  std::uint32_t expected_lanes = 0;  ///< A bit for each lane that will receive something.
  std::array<std::uint64_t, kMaxLanes> expected = {};  ///< Bytes, by lane.
  Blocks send;
  std::uint32_t skips_self = 0;
  Roster roster;
  VoteHeader ballot;  ///< The first vote.
};

/// One step in progress. Each use of a slot has a new ticket, and each word has one writer, who
/// stores the ticket to say that its part is done. So no word is ever reset.
struct Slot {
  // The rank writes these.
  alignas(kCacheLine) std::atomic<std::uint64_t> window;  ///< 0 while nothing may land.
  std::atomic<std::uint64_t> ticket;
  std::atomic<std::uint32_t> unattended;  ///< 1 if the library's thread must cast the vote.
  Descriptor descriptor;

  // The control thread writes these.
  alignas(kCacheLine) std::atomic<std::uint64_t> ready;
  std::atomic<std::uint64_t> decided;
  Time ready_at;
  std::int32_t last_rank;
  VoteHeader decision;

  // Lanes write these.
  alignas(kCacheLine) std::atomic<std::uint64_t> flushed;
  std::array<std::atomic<std::uint64_t>, kMaxLanes> landed;

  /// The rank's share of a reduction, and once decided the result.
  alignas(kCacheLine) std::array<std::byte, kMaxVoteValues> values;

  /// Whether all that the rank sends is flushed and all that it expects has landed.
  bool transferred(std::uint64_t use, std::uint32_t lanes) const {
    for (; lanes != 0; lanes &= lanes - 1) {
      if (landed[std::countr_zero(lanes)].load() != use) return false;
    }
    return flushed.load() == use;
  }
};

}  // namespace landfall
