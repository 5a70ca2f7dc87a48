#include "slab.hpp"

#include <algorithm>

namespace brinewave {

void Slab::read_line(std::size_t line, std::span<Complex> into) const {
  for (std::size_t tile = 0; tile < grid_.ranks; ++tile) {
    const std::size_t start = grid_.start(along_, tile);
    std::copy_n(segment_start(tile, line), grid_.start(along_, tile + 1) - start,
                into.data() + start);
  }
}

void Slab::write_line(std::size_t line, std::span<const Complex> from) {
  for (std::size_t tile = 0; tile < grid_.ranks; ++tile) {
    const std::size_t start = grid_.start(along_, tile);
    std::copy_n(from.data() + start, grid_.start(along_, tile + 1) - start,
                segment_start(tile, line));
  }
}

void Slab::turn(std::span<const Complex> tiles) {
  along_ = other(along_);
  const std::size_t rows = lines();
  const std::size_t columns = segment();
  for (std::size_t tile = 0; tile < grid_.ranks; ++tile) {
    const Complex* from = &tiles[tile * grid_.tile_cells()];
    for (std::size_t line = 0; line < rows; ++line) {
      Complex* into = segment_start(tile, line);
      for (std::size_t i = 0; i < columns; ++i) into[i] = from[i * rows + line];
    }
  }
}

}  // namespace brinewave
