#pragma once

#include <array>
#include <atomic>
#include <bitset>

#include "base/time.hpp"
#include "shm/job_map.hpp"
#include "shm/node_memory.hpp"
#include "shm/vote_header.hpp"

namespace landfall {

/// The blocks that a rank sends to, or receives from, members [first, first + count) of its team.
struct Blocks {
  std::uint32_t first = 0;
  std::uint32_t count = 0;
  Extent even;  ///< The first block, if all have one size.
  std::uint64_t stride = 0;
  std::uint64_t table = 0;  ///< Otherwise the offset of `count` Extents.

  bool covers(std::uint32_t member) const { return member - first < count; }
  Extent evenly(std::uint32_t member) const {
    return {even.offset + (member - first) * stride, even.bytes};
  }

  /// The block of `member`, for Blocks that the local rank `owner` shows. Empty if it has none.
  Extent of(std::uint32_t member, const NodeMemory& memory, int owner) const {
    if (!covers(member)) return {};
    if (table == 0) return evenly(member);
    Bytes entry = memory.view(owner, {table + (member - first) * sizeof(Extent), sizeof(Extent)});
    return take<Extent>(entry).value_or(Extent{});
  }
};

/// Holds StepId::stamp() of the step for which something is true. So it is never reset.
using Stamp = std::atomic<std::uint64_t>;

/// What one rank shows its neighbours of one team or plan. It lies in the rank's private memory,
/// and only that rank writes it, but for the results of votes. Each group of fields is valid once
/// the stamp before it is set.
struct Slot {
  /// Of all the node's members, once they have entered.
  struct Sum {
    VoteHeader vote;
    std::int64_t outflow;
    Time last_entered_at;
    HopCost hop;  ///< Of the last decision, for the rounds of this step.
  };
  /// Where the members are.
  struct Team {
    std::uint64_t context;
    std::bitset<kMaxNodes> nodes;
    std::bitset<kMaxRanksPerNode> locals;
  };

  alignas(kCacheLine) std::atomic<std::uint64_t> context;
  std::atomic<std::uint64_t> next;     ///< The offset of another slot in the same bucket, or 0.
  std::atomic<std::uint32_t> retired;  ///< 1 once the rank has done with the context.
  std::uint64_t offset;                ///< Its own.

  /// The rank has entered the step, and its earlier one-sided operations have landed.
  alignas(kCacheLine) Stamp entered;
  std::uint64_t region;  ///< The same on members whose arguments agree.
  Blocks send;
  bool lends_send;    ///< Those blocks are at addresses that it has lent.
  bool sends_own;     ///< It needs no neighbour to carry its blocks to other nodes.
  bool awaits_entry;  ///< Its blocks may be read only once all members have entered.
  bool packs_late;    ///< And only once it has packed them.
  VoteHeader vote;
  Time entered_at;
  std::int64_t outflow;  ///< The step's share of the node's Outflow.

  /// Its blocks from other nodes have come. It takes those of `relay` for the whole node.
  alignas(kCacheLine) Stamp landed;
  Blocks relay;
  bool lends_relay;
  Stamp packed;

  /// All its blocks have landed, or it has stopped because the members disagree.
  alignas(kCacheLine) Stamp voted;

  // In the leader's slot only: what the node's Ballot reads,
  alignas(kCacheLine) Sum sum;
  Team team;  ///< For the Teller.

  // and what it writes.
  alignas(kCacheLine) Stamp all_entered;
  bool agreed;
  Stamp decided;
  Time ready_at;
  VoteHeader decision;
  std::atomic<std::size_t> awaited_round;  ///< From the Teller. See Awaited.
  std::atomic<std::uint64_t> awaited_parts;

  alignas(kCacheLine) std::array<std::byte, kMaxVoteValues> values;  ///< With `vote`, then `sum`.
  std::array<std::byte, kMaxVoteValues> result;                      ///< With `decision`.
};

}  // namespace landfall
