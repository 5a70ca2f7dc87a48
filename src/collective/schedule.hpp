#pragma once

#include "collective/block_buffer.hpp"
#include "collective/block_list.hpp"

namespace landfall {

/// What one pass copies within the node before it looks at its socket again.
inline constexpr std::size_t kCopyBytesPerPass = 256 << 10;

/// One rank's part in an exchange, checked and tied to its memory. It serves any number of steps.
///
/// The rank itself sends from any buffer, and receives into any. Blocks that lanes or neighbours
/// need, but cannot use as they are, go through a copy where that is faster and has room. Otherwise
/// the rank lends them. Only blocks that are sent from where others land are copied at any size.
class Schedule {
 public:
  /// Throws Error(Code::invalid_argument) that names the argument which does not fit.
  Schedule(const Membership& team, const Exchange& exchange, NodeMemory& memory,
           std::uint64_t heap_bytes, bool is_plan = false);
  Schedule(const Schedule&) = delete;
  Schedule& operator=(const Schedule&) = delete;

  /// For one that does not pack: whether the same call would get the same Schedule now, though the
  /// program may have freed or mapped memory since. Throws as the constructor does.
  bool still_fits() const;

  /// Nothing may land before these are faulted in.
  const LentPages& lent_receive() const { return receive_.lent_pages(); }
  /// Faults in or copies a part of the blocks to be sent, from `done` on, and moves that on. True
  /// once nothing is left, and the step may enter. What was `sent` early needs no copy.
  bool stage(std::uint64_t& done, Fraction sent = {}) const;
  /// The same for a part that leaves early. The program has just written it, so it needs no faults.
  bool stage_early(std::uint64_t& done, const BlockPart& part) const;
  /// Whether parts may leave before the step is entered. Others' puts could pass them in a
  /// symmetric buffer, and a step in place has no open region until then.
  bool may_send_early() const { return sent_bytes() != 0 && !awaits_entry() && !is_in_place_; }
  BlockPart part(Fraction from, Fraction to) const { return {from, to, element_bytes_}; }
  BlockPart rest_from(Fraction from) const { return part(from, {1, 1}); }
  /// Whether blocks land where others are sent from, and so only once those have been copied.
  bool packs() const { return packs_; }
  /// Whether blocks land in `send`, even where none is sent from. The program may fill all of that
  /// until it starts the step.
  bool is_in_place() const { return is_in_place_; }
  /// Whether `receive` may now be a second mapping of `send`. It asks Linux.
  bool may_share_pages() const { return may_share_pages(reads()); }
  /// Other members' puts can reach `send`, so its copy is left to pack(), once all have entered.
  bool packs_late() const;
  /// Copies a part, from `done` on, and moves that on. False if nothing was left.
  bool pack(std::uint64_t& done, const BlockPart& part = {}) const;

  const Shape& shape() const { return shape_; }
  const BlockBuffer& send() const { return send_; }
  const BlockBuffer& receive() const { return receive_; }
  const Footprint& reads() const { return send_.footprint(); }
  const Footprint& writes() const { return receive_.footprint(); }

  Driver driver() const { return driver_; }
  /// Who moves a block of that size between nodes.
  Driver driver_of(std::uint64_t bytes) const {
    return bytes >= least_for_ranks_ ? Driver::ranks : driver_;
  }
  /// Whether lanes drive, but leave some of this rank's blocks to the rank.
  bool has_both_drivers() const { return driver_ == Driver::lanes && totals_.large_blocks != 0; }
  /// For a plan, once another member has turned out to need that.
  void leave_to_ranks() { driver_ = Driver::ranks; }
  /// If lanes drive.
  const BlockList& block_list() const { return *block_list_; }

  /// Whether all members get the same block from a source, which then crosses to each node once.
  bool is_shared() const { return is_shared_; }
  /// The neighbour that takes such a block for the whole node.
  int proxy_of(int source) const;
  /// Whether the block of `source` comes to this rank from another node.
  bool arrives_here(int source) const;
  bool arrives_by(Driver driver, int source) const {
    return arrives_here(source) && driver_of(receive_.block(source).bytes) == driver;
  }
  /// Whether a block of so many `bytes` for a `target` on another node crosses the network.
  bool crosses(int source, int target, std::uint64_t bytes) const;
  /// One-sided calls can reach a buffer. A member that has yet to enter may still get or put there,
  /// and P5 puts that before every block.
  bool awaits_entry() const { return sends_symmetric_ || receives_symmetric_; }
  /// Whether every other member sends this one a block, which shows that it has entered.
  bool hears_from_all() const { return totals_.hears_from_all; }
  /// Whether blocks within the node wait until the others have landed. Ranks that share cores are
  /// then woken once, and not by each neighbour that enters.
  bool copies_last() const { return driver_ == Driver::lanes && team_.job().crowding > 1; }
  bool sends_own() const { return driver_ == Driver::lanes || needs_no_carrier(); }
  std::uint64_t receive_bytes() const { return totals_.receive_bytes; }
  /// Of those, the bytes that come to the rank's own socket.
  std::uint64_t socket_bytes() const {
    return totals_.incoming.bytes - (driver_ == Driver::lanes ? totals_.small_incoming.bytes : 0);
  }
  /// The bytes of its blocks for other nodes.
  std::uint64_t sent_bytes() const { return totals_.outgoing.bytes; }

  // What the neighbours read.
  const BlockBuffer::Shown& shown_send() const { return *for_neighbours_; }
  const BlockBuffer::Shown& shown_relay() const { return relays() ? *landing_ : kNothing; }

 private:
  struct Totals {
    Traffic incoming;       ///< From other nodes.
    Traffic outgoing;       ///< To other nodes.
    Traffic to_neighbours;  ///< Without the rank's block for itself.
    // Of the first two, the blocks under least_block_for_ranks(), and how many others there are.
    Traffic small_incoming;
    Traffic small_outgoing;
    std::uint64_t large_blocks = 0;
    std::uint64_t receive_bytes = 0;
    bool hears_from_all = true;
  };

  static const BlockBuffer::Shown kNothing;

  Totals count_blocks() const;
  bool needs_no_carrier() const;
  bool relays() const;
  bool may_share_pages(const Footprint& read) const;
  bool may_overwrite_send() const;
  bool may_land_in_unsent(const Exchange& exchange) const;
  bool takes_copy(const BlockBuffer& buffer, Borrower borrower, const Traffic& traffic);
  void place_receive();
  void place_send(bool may_leave_to_ranks);
  void list_blocks();

  const Membership& team_;
  NodeMemory& memory_;
  Shape shape_;
  std::uint64_t element_bytes_;
  bool is_shared_;
  bool is_from_root_;
  BlockBuffer send_;
  BlockBuffer receive_;
  bool sends_symmetric_;
  bool receives_symmetric_;
  bool packs_;
  bool is_in_place_;
  std::uint64_t least_for_ranks_;
  Totals totals_;
  Driver driver_;
  bool was_out_of_reach_;
  std::uint64_t room_;  ///< What is left for copies.

  const BlockBuffer::Shown* landing_ = &kNothing;
  const BlockBuffer::Shown* for_lanes_ = &kNothing;
  const BlockBuffer::Shown* for_neighbours_ = &kNothing;
  std::optional<BlockList> block_list_;
};

}  // namespace landfall
