#pragma once

#include <map>

#include "checkpoint/image.hpp"

namespace landfall {

/// One rank's share in turning the pieces of a checkpoint into those of other boxes, or of another
/// number of ranks. It makes no collective. Between its calls, which come in this order, the ranks
/// take the maxima of its tables, and exchange what it packs.
class Reshaping {
 public:
  using Numbers = std::vector<std::uint64_t>;

  /// `readers` has for each piece the rank that reads it.
  Reshaping(const GivenParts& wanted, int ranks, std::vector<int> readers);

  /// For each piece that this rank reads. `saved` is as match_parts() gives it.
  void add_source(const HeldPiece& piece, std::vector<Part> saved);
  /// The saved decomposition of each array.
  Numbers list_layouts() const;
  /// The box of each piece in each of those.
  Numbers list_boxes(const Numbers& layouts);
  /// Throws Error(Code::mismatch) if this rank wants a cell that nobody saved.
  void plan(const Numbers& boxes);

  /// The bytes for each rank, and from each.
  const Numbers& to() const { return to_; }
  const Numbers& from() const { return from_; }
  /// The room begins with the arrays that have no decomposition.
  std::uint64_t plain_bytes() const { return plain_bytes_; }
  std::uint64_t room_bytes() const;
  /// Fills the room with those of its first source, and then with the blocks for all ranks.
  void pack(std::span<std::byte> room, const LongWork::Check& check) const;
  /// Gives the wanted parts, which then lie in the room.
  GivenParts unpack(Bytes received, std::span<std::byte> room, const LongWork::Check& check) const;

 private:
  struct Source {
    HeldPiece held;
    std::vector<Part> saved;
  };

  /// Cells of one array that go from one piece to one rank.
  struct Transfer {
    int peer = 0;
    int piece = 0;
    std::size_t array = 0;
    GridBox cells;
  };

  /// Puts them in the order of the blocks, and gives the blocks' sizes.
  Numbers sort_into_blocks(std::vector<Transfer>& transfers) const;

  const GivenParts& wanted_;
  int ranks_;
  std::vector<int> readers_;
  std::vector<std::size_t> decomposed_;  ///< Places in `wanted_`.
  std::uint64_t plain_bytes_ = 0;
  std::map<int, Source> sources_;  ///< By piece.
  Numbers tables_;                 ///< For each of `decomposed_`, where its saved boxes begin.
  std::vector<Transfer> sent_;
  std::vector<Transfer> received_;
  Numbers to_;
  Numbers from_;
};

}  // namespace landfall
