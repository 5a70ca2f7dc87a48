#pragma once

#include <string_view>
#include <vector>

#include "buffers.hpp"
#include "side.hpp"

namespace workload {

constexpr int kPatterns = 9;

/// The sizes of one collective. All members draw the same.
class Shape {
 public:
  /// Blocks of at most `limit` bytes. With `full`, even patterns use exactly that, and root 0.
  Shape(landfall::Pattern pattern, int members, std::size_t limit, Draw& shared, bool full = false);

  static landfall::Pattern any_pattern(Draw& shared);
  /// What a member calls that disagrees about the sizes, the root or the pattern.
  Shape mistaken(int members, Draw& draw) const;

  landfall::Pattern pattern() const { return pattern_; }
  std::string_view name() const;
  std::uint64_t seed() const { return seed_; }
  int root() const { return root_; }
  std::size_t element_bytes() const { return element_bytes_; }
  std::uint64_t elements(int source, int target) const;

  /// Whether the buffers are arrays with strides.
  bool in_arrays() const { return in_arrays_; }
  bool uneven() const;
  bool only_root_sends() const;
  bool only_root_receives() const;
  /// Whether a source has one block, which all its targets get.
  bool one_block_a_source() const;

 private:
  std::uint64_t drawn_elements(int source, int target) const;

  landfall::Pattern pattern_;
  int root_;
  std::size_t element_bytes_;
  std::uint64_t most_elements_;
  std::uint64_t seed_;
  bool empty_;
  bool full_;
  bool in_arrays_ = false;
  std::uint64_t surplus_ = 0;
};

/// One rank's blocks in a collective: where they lie, and what they hold in each step.
class Transfer {
 public:
  /// In an array, each element counts as one.
  struct Block {
    Area* area;
    Range range;
    std::uint64_t tag;

    std::span<std::byte> place() const { return area->bytes(range); }
  };

  Transfer(Rank& rank, const Group& group, const Shape& shape, Buffers::Pair buffers);
  /// That of any member, whose layout comes from `layout`.
  Transfer(Rank& rank, int member, int members, const Shape& shape, Buffers::Pair buffers,
           Draw& layout);

  Buffers::Pair buffers() const { return {*from_, *into_}; }
  /// A broadcast's root only sends.
  std::vector<Block> sent(Step step) const;
  std::vector<Block> received(Step step) const;

  landfall::Exchange exchange() const;
  /// Whether this member sends or gets any bytes.
  bool moves_blocks() const;

  /// Whether all blocks have landed here.
  bool whole() const;

  /// Before a step: writes the blocks to send, and notes those to come.
  void prepare(Step step);
  /// The same in `slabs` calls. Each writes only its own slab of each block, in whole elements.
  void prepare_slab(Step step, int slab, int slabs);
  /// After success: checks every byte, then overwrites the blocks and checks that they stay so.
  void consume();
  /// After failure: records whether the blocks had landed, in case the step succeeded elsewhere,
  /// and checks that no other byte has changed.
  void record_remains(Step step) const;
  /// After a step that leaves its blocks undefined: overwrites them, and checks all other bytes.
  void discard(std::string_view check) const;
  /// Compares the send area, and sometimes frees it so that a late read shows.
  void give_back_send(std::string_view check) const;

 private:
  Side lay_out(Area& area, const std::vector<int>& peers, bool sending, Draw& draw) const;
  bool broadcasts() const;
  std::uint64_t contents(Step step, int source, int target, const Side::Piece& piece) const;

  Rank* rank_;
  Shape shape_;
  int me_;
  Area* from_;
  Area* into_;
  std::vector<int> targets_;
  std::vector<int> sources_;
  Side send_;
  Side receive_;
};

}  // namespace workload
