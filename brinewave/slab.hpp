#pragma once

#include <span>

#include "grid.hpp"

namespace brinewave {

/// One rank's part of the field: whole lines along one axis.
///
/// The cells are stored tile by tile, and line by line within a tile. So the slab is also the send
/// buffer of a transpose, with tile `r` going to rank `r`.
class Slab {
 public:
  Slab(const Grid& grid, std::size_t rank, std::span<Complex> cells)
      : grid_(grid), rank_(rank), cells_(cells) {}

  const Grid& grid() const { return grid_; }
  Axis along() const { return along_; }
  /// For cells that were restored as they lay.
  void set_along(Axis axis) { along_ = axis; }
  /// With those of the padding.
  std::size_t lines() const { return grid_.tile(other(along_)); }
  std::span<const Complex> cells() const { return cells_; }

  void read_line(std::size_t line, std::span<Complex> into) const;
  void write_line(std::size_t line, std::span<const Complex> from);

  /// Takes the tiles that a transpose delivered. The lines then run along the other axis.
  void turn(std::span<const Complex> tiles);

  /// Calls visit(x, y, cell) for each cell, with its place in the whole grid.
  template <class Visit>
  void for_each(Visit visit) const {
    for (std::size_t tile = 0; tile < grid_.ranks; ++tile) {
      for (std::size_t line = rank_ * lines(); line < grid_.start(other(along_), rank_ + 1);
           ++line) {
        Complex* cell = segment_start(tile, line - rank_ * lines());
        for (std::size_t i = tile * segment(); i < grid_.start(along_, tile + 1); ++i, ++cell) {
          along_ == Axis::x ? visit(i, line, *cell) : visit(line, i, *cell);
        }
      }
    }
  }

 private:
  /// How much of a line lies in one tile.
  std::size_t segment() const { return grid_.tile(along_); }
  Complex* segment_start(std::size_t tile, std::size_t line) const {
    return &cells_[tile * grid_.tile_cells() + line * segment()];
  }

  Grid grid_;
  std::size_t rank_;
  std::span<Complex> cells_;
  Axis along_ = Axis::y;
};

}  // namespace brinewave
