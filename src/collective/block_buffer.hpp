#pragma once

#include <functional>

#include "base/block_part.hpp"
#include "collective/footprint.hpp"
#include "collective/lent_pages.hpp"

namespace landfall {

/// One side of an exchange, tied to the caller's buffer.
///
/// Lanes and neighbours find its blocks in one of three places: in the buffer if the node shares
/// that, in a copy, or at addresses that the rank lends them. Its own calls take the offsets of the
/// Side, so they hide any gaps within the blocks.
class BlockBuffer final : public Lendable {
 public:
  /// Where lanes or neighbours find the blocks.
  struct Shown {
    const Side* side = nullptr;
    std::uint64_t start = 0;  ///< What the offsets of `side` count from.
    bool is_lent = false;     ///< They are addresses, and no offsets in the node's shared memory.
    Blocks blocks;
    Workspace table;

    Extent of(std::uint32_t member) const;
    Extent hull() const;
  };

  /// `side` must outlive it. Throws Error(Code::invalid_argument) if `buffer` cannot be used.
  BlockBuffer(NodeMemory& memory, const Side& side, Bytes buffer, Use use, Operation operation);

  /// Whether the buffer is the same kind of memory as it was. Throws as the constructor does.
  bool is_unmoved(Operation operation) const { return locate(operation) == offset_; }
  const Footprint& footprint() const { return footprint_; }
  bool is_ordinary() const { return !offset_ && footprint_.hull().bytes != 0; }
  bool has_gaps() const { return !side_.packing.empty(); }
  /// Whether others can use the blocks as they are.
  bool is_shared() const { return offset_ && !has_gaps(); }
  /// Whether the kernel can copy the blocks for others.
  bool is_plain() const;
  /// Counts each row as a block, since the kernel pays as much for it.
  Traffic by_rows(const Traffic& traffic) const;
  /// Whether other ranks' one-sided calls may reach it.
  bool may_be_symmetric(std::uint64_t heap_bytes) const;
  bool may_be_second_address() const;

  /// Empty where there is none.
  Extent block(std::uint32_t member) const {
    return side_.blocks.covers(member) ? side_.of(member) : Extent{};
  }
  /// For a buffer without gaps.
  std::span<std::byte> at(const Extent& part) const {
    return {part.bytes == 0 ? nullptr : data_ + part.offset, part.bytes};
  }
  // Each writes past the cache if it `is_bulk`.
  void read(std::uint64_t offset, std::span<std::byte> into, bool is_bulk) const;
  void write(std::uint64_t offset, Bytes bytes, bool is_bulk) const;

  /// Makes room for a copy of the blocks of those members for which `is_copied` holds.
  void reserve_copy(const std::function<bool(int member)>& is_copied);
  std::uint64_t copy_bytes() const { return copy_bytes_; }
  /// Empty unless the copy has that block.
  std::span<std::byte> copy_of(std::uint32_t member) const;
  /// Fills at most so many `bytes` of the copy with that `part` of its blocks, from `done` on,
  /// and moves that on.
  void fill_copy(std::uint64_t& done, const BlockPart& part, std::uint64_t bytes,
                 bool is_bulk) const;

  const Shown& show_copy();
  /// Lends the buffer, unless it is_shared().
  const Shown& show_in_place();
  /// Null unless it is lent.
  const Lendable* lent() const { return in_place_.is_lent ? this : nullptr; }
  /// Those of its pages that other processes may copy.
  const LentPages& lent_pages() const { return lent_pages_; }

 private:
  bool read_lent(std::uint64_t address, std::span<std::byte> into) const override;
  bool write_lent(std::uint64_t address, Bytes bytes) const override;
  std::optional<std::uint64_t> locate(Operation operation) const;
  bool lends(const Extent& addresses) const;
  Bytes hull() const;
  void map_rows(RowMaps& maps);
  Shown show(const Side& side, std::uint64_t start, bool is_lent) const;

  NodeMemory& memory_;
  const Side& side_;
  std::byte* data_;
  Use use_;
  Footprint footprint_;
  std::optional<std::uint64_t> offset_;  ///< Of `data_`, if the node shares that memory.
  mutable std::optional<bool> is_plain_;

  Side copied_;
  std::uint64_t copy_bytes_ = 0;
  Workspace copy_;
  Shown in_copy_;
  Shown in_place_;
  Extent owners_addresses_;  ///< Under which it is lent, if it has gaps or is not plain.
  Workspace rows_;
  std::optional<RowMaps::Entry> row_map_;
  LentPages lent_pages_;
};

}  // namespace landfall
