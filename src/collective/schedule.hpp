#pragma once

#include "collective/block_list.hpp"
#include "collective/footprint.hpp"
#include "collective/lent_pages.hpp"

namespace landfall {

/// What one pass copies within the node before it looks at its socket again.
inline constexpr std::size_t kCopyBytesPerPass = 256 << 10;

/// One rank's part in an exchange, checked and tied to its memory. It serves any number of steps.
///
/// A rank that drives receives into any memory, and sends its own blocks from any. So do lanes, if
/// the memory suits them. What else they or neighbours need of ordinary memory goes through a copy.
/// So does a side whose blocks have gaps, and blocks that are sent from where others land.
class Schedule {
 public:
  /// Throws Error(Code::invalid_argument) that names the argument which does not fit.
  Schedule(const Membership& team, const Exchange& exchange, NodeMemory& memory,
           std::uint64_t heap_bytes, bool is_plan = false);
  Schedule(const Schedule&) = delete;
  Schedule& operator=(const Schedule&) = delete;

  /// Nothing may land before these are faulted in.
  const LentPages& lent_receive() const { return lent_receive_; }
  /// Faults in or copies a part of the blocks to be sent, from `done` on, and moves that on. True
  /// once nothing is left, and the step may enter.
  bool stage(std::uint64_t& done) const;
  /// Whether the blocks are packed, so that nothing may land before that is done.
  bool packs() const { return !shape_.send.packing.empty(); }
  /// Other members' puts can reach `send`, so pack() is left until all have entered.
  bool packs_late() const { return packs_late_; }
  // Each copies a part, from `done` on, and moves that on. False if nothing was left.
  bool pack(std::uint64_t& done) const;
  bool unpack(std::uint64_t& done) const;

  const Shape& shape() const { return shape_; }
  const Footprint& reads() const { return reads_; }
  const Footprint& writes() const { return writes_; }
  /// Each is empty where there is no block.
  Bytes block_to(std::uint32_t member) const;
  std::span<std::byte> block_from(std::uint32_t member) const;
  /// Where a proxy also keeps a block, if its neighbours cannot read the receive area.
  std::byte* relay_copy(std::uint32_t member) const;

  Driver driver() const { return driver_; }
  /// For a plan, once another member has turned out to need that.
  void leave_to_ranks() { driver_ = Driver::ranks; }
  /// If lanes drive.
  const BlockList& block_list() const { return *block_list_; }

  /// Whether all members get the same block from a source, which then crosses to each node once.
  bool is_shared() const { return is_shared_; }
  /// The neighbour that takes such a block for the whole node.
  int proxy_of(int source) const;
  /// Whether a block of so many `bytes` for a `target` on another node crosses the network.
  bool crosses(int source, int target, std::uint64_t bytes) const;
  /// One-sided calls can reach a buffer. A member that has yet to enter may still get or put there,
  /// and P5 puts that before every block.
  bool awaits_entry() const { return awaits_entry_; }
  /// Whether every other member sends this one a block, which shows that it has entered.
  bool hears_from_all() const { return hears_from_all_; }
  /// Whether blocks within the node wait until the others have landed. Ranks that share cores are
  /// then woken once, and not by each neighbour that enters.
  bool copies_last() const { return driver_ == Driver::lanes && team_.job().crowding > 1; }
  bool sends_own() const { return driver_ == Driver::lanes || needs_no_carrier_; }
  std::uint64_t receive_bytes() const { return receive_bytes_; }
  /// Of those, the bytes that come to this rank from other nodes.
  std::uint64_t remote_bytes() const { return incoming_.bytes; }
  /// The bytes of its blocks for other nodes.
  std::uint64_t sent_bytes() const { return outgoing_.bytes; }

  // What the neighbours read.
  const Blocks& shown_send() const { return send_.blocks; }
  const Blocks& shown_relay() const { return relay_; }

 private:
  /// One side, or part of it, in memory that lanes and neighbours can reach.
  struct Shown {
    Side side;  ///< Within the copy, if there is one.
    Workspace copy;
    Workspace table;
    Blocks blocks;
    std::uint64_t buffer = 0;  ///< The offset that those of `side` count from.
  };

  std::optional<std::uint64_t> locate(const Side& side, Bytes buffer, const char* argument) const;
  bool overwrites_own_blocks() const;
  void count_blocks();
  LentPages lend(const Side& side, const std::byte* buffer, Use use, const Traffic& traffic) const;
  bool copy_send(std::uint64_t& done) const;
  Side read_by_neighbours() const;
  void list_blocks();
  Shown show(Side side, std::optional<std::uint64_t> buffer) const;

  const Membership& team_;
  NodeMemory& memory_;
  Shape shape_;
  Driver driver_ = Driver::ranks;
  const std::byte* source_;
  std::byte* destination_;
  Footprint reads_;
  Footprint writes_;
  Workspace packed_send_;
  Workspace packed_receive_;
  bool packs_late_ = false;
  bool is_shared_;
  bool is_from_root_;
  bool awaits_entry_ = false;
  bool hears_from_all_ = true;
  bool needs_no_carrier_ = false;
  std::uint64_t receive_bytes_ = 0;
  Traffic incoming_;
  Traffic outgoing_;
  LentPages lent_send_;
  LentPages lent_receive_;
  Blocks relay_;
  Shown send_;
  Shown receive_;
  std::optional<BlockList> block_list_;
};

}  // namespace landfall
