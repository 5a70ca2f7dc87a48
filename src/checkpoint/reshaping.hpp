#pragma once

#include <map>

#include "checkpoint/image.hpp"

namespace landfall {

/// One rank's share in moving the cells of a checkpoint to other boxes. It makes no collective.
/// Between its calls, which come in this order, the ranks take the maxima of its tables, and
/// exchange its transfers and what it packs.
class Reshaping {
 public:
  using Numbers = std::vector<std::uint64_t>;

  /// Another number of ranks needs pieces of its own. Those keep what no array wants.
  enum class Goal : std::uint8_t { arrays, new_pieces };

  /// Cells of one array that go from one piece to one rank.
  struct Transfer {
    int peer = 0;
    int piece = 0;
    int array = 0;
    /// Of several for one cell, the highest counts. kUnwanted for cells that a new piece only
    /// keeps.
    std::int64_t priority = 0;
    Patch patch;
    Patch from;            ///< The one of the saved part that has those cells,
    std::uint64_t at = 0;  ///< and where that begins in the part.
  };

  Reshaping(const GivenParts& wanted, int rank, int ranks, Goal goal);

  /// For each piece that this rank reads, and again if it has moved. `saved` is as match_parts()
  /// gives it.
  void add_source(const HeldPiece& piece, std::vector<Part> saved);
  /// For each array: its place in the checkpoint, its layers there, and whether its margins differ
  /// from those of the one before.
  Numbers list_arrays() const;
  /// The margins of each rank, in the arrays where those differ.
  Numbers list_margins(const Numbers& arrays);
  /// Gives what this rank will send, by rising peer.
  std::span<const Transfer> plan(const Numbers& margins);
  /// Takes the others' for this rank, where `peer` is the sender. Throws Error(Code::mismatch) if
  /// it wants a cell that nobody saved.
  void expect(std::vector<Transfer> transfers);

  /// The bytes for each rank, and from each.
  Numbers to() const { return count_bytes(sent_); }
  Numbers from() const { return count_bytes(received_); }
  /// For new pieces, the room begins with the arrays that have no decomposition.
  std::uint64_t plain_bytes() const { return plain_bytes_; }
  std::uint64_t room_bytes() const;
  /// Fills the room with those of its first source, and then with the blocks for all ranks.
  void pack(std::span<std::byte> room, const LongWork::Check& check) const;

  /// Writes the wanted arrays that have a decomposition.
  void fill_arrays(Bytes received) const {
    unpack(received, wanted_, [] {});
  }
  /// The parts of the new piece, in the saved order, as they will lie in the room.
  GivenParts new_parts(std::span<std::byte> room) const;
  void fill_new_parts(Bytes received, std::span<std::byte> room,
                      const LongWork::Check& check) const;

 private:
  static constexpr std::int64_t kUnwanted = -1;

  struct Source {
    HeldPiece held;
    std::vector<Part> saved;
  };

  /// What all ranks know of a wanted array.
  struct Array {
    std::uint64_t place;    ///< In the checkpoint.
    std::uint64_t layers;   ///< A job without any cells has only the saved ones.
    std::uint64_t margins;  ///< Where they begin in the table of all.
  };

  /// By member of the array's team, their boxes with their margins.
  std::vector<GridBox> list_held(int array, const Numbers& margins) const;
  void plan_part(int piece, int array, std::span<const GridBox> held);
  std::uint64_t bytes_of(const Transfer& transfer) const;
  Numbers count_bytes(const std::vector<Transfer>& transfers) const;
  /// In the order of `wanted_`. Each is a copy of its array, and then the unwanted cells.
  GivenParts lay_out(std::span<std::byte> room) const;
  void unpack(Bytes received, const GivenParts& into, const LongWork::Check& check) const;

  const GivenParts& wanted_;
  int rank_;
  int ranks_;
  Goal goal_;
  std::uint64_t plain_bytes_ = 0;
  std::map<int, Source> sources_;  ///< By piece.
  std::vector<Array> arrays_;
  std::vector<Transfer> sent_;
  std::vector<Transfer> received_;
};

}  // namespace landfall
