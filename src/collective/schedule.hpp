#pragma once

#include "collective/membership.hpp"
#include "collective/shape.hpp"

namespace landfall {

/// The addresses that a step reads and writes.
struct Footprint {
  Extent send;
  Extent receive;
};

/// One rank's part in an exchange, checked and tied to its memory. It serves any number of steps.
///
/// A rank receives into any memory, and sends its own blocks from any. Only what its neighbours
/// must read of ordinary memory goes through a copy.
class Schedule {
 public:
  /// Throws Error(Code::invalid_argument) that names the argument which does not fit.
  Schedule(const Membership& team, const Exchange& exchange, NodeMemory& memory,
           std::uint64_t heap_bytes);

  /// Call before each step, once `send` holds that step's blocks.
  void stage() const;

  const Shape& shape() const { return shape_; }
  const Footprint& footprint() const { return footprint_; }
  /// Each is empty where there is no block.
  Bytes block_to(std::uint32_t member) const;
  std::span<std::byte> block_from(std::uint32_t member) const;
  /// Where a proxy also keeps a block, if its neighbours cannot read the receive area.
  std::byte* relay_copy(std::uint32_t member) const;

  /// Whether all members get the same block from a source, which then crosses to each node once.
  bool is_shared() const { return is_shared_; }
  /// One-sided calls can reach a buffer. A member that has yet to enter may still get or put there,
  /// and P5 puts that before every block.
  bool awaits_entry() const { return awaits_entry_; }
  /// Whether every other member sends this one a block, which shows that it has entered.
  bool hears_from_all() const { return hears_from_all_; }
  bool sends_own() const { return sends_own_; }
  std::uint64_t receive_bytes() const { return receive_bytes_; }
  /// Of those, the bytes that come to this rank's own socket.
  std::uint64_t remote_bytes() const { return remote_bytes_; }

  // What the neighbours read.
  const Blocks& shown_send() const { return send_.blocks; }
  const Blocks& shown_relay() const { return relay_.blocks; }

 private:
  /// One side, or part of it, in memory that the neighbours can read.
  struct Shown {
    Side side;  ///< Within the copy, if there is one.
    Lease copy;
    Lease table;
    Blocks blocks;
  };

  std::optional<std::uint64_t> locate(const Side& side, Bytes buffer, const char* argument,
                                      Extent& footprint) const;
  void count_blocks(bool is_from_root);
  Side read_by_neighbours() const;
  Shown show(Side side, std::optional<std::uint64_t> buffer) const;

  const Membership& team_;
  NodeMemory& memory_;
  Shape shape_;
  const std::byte* source_;
  std::byte* destination_;
  Footprint footprint_;
  bool is_shared_;
  bool awaits_entry_ = false;
  bool hears_from_all_ = true;
  bool sends_own_ = false;
  std::uint64_t receive_bytes_ = 0;
  std::uint64_t remote_bytes_ = 0;
  Shown send_;
  Shown relay_;
};

}  // namespace landfall
