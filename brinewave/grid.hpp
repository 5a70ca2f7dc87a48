#pragma once

#include <algorithm>
#include <complex>
#include <cstddef>
#include <cstdint>

namespace brinewave {

using Complex = std::complex<double>;

inline constexpr double kSpacing = 0.5;
inline constexpr double kTimeStep = 0.02;

/// The waves travel along x.
enum class Axis : std::uint8_t { x, y };

constexpr Axis other(Axis axis) { return axis == Axis::x ? Axis::y : Axis::x; }

/// A periodic grid, cut into one tile for each pair of ranks. A transpose sends every tile once.
/// Where the ranks do not divide a side, the last tiles end in padding, which holds zeroes.
struct Grid {
  std::size_t ranks = 1;
  std::size_t tile_x = 16;
  std::size_t tile_y = 32;
  std::size_t padding_x = 0;
  std::size_t padding_y = 0;

  std::size_t tile(Axis axis) const { return axis == Axis::x ? tile_x : tile_y; }
  std::size_t extent(Axis axis) const {
    return ranks * tile(axis) - (axis == Axis::x ? padding_x : padding_y);
  }
  /// Where the tiles of `rank` begin. It may be `ranks`, for the end.
  std::size_t start(Axis axis, std::size_t rank) const {
    return std::min(rank * tile(axis), extent(axis));
  }
  std::size_t tile_cells() const { return tile_x * tile_y; }
  std::size_t slab_cells() const { return ranks * tile_cells(); }
  std::size_t cells() const { return extent(Axis::x) * extent(Axis::y); }
  /// Numbers the cells in a way that does not depend on the ranks.
  std::uint64_t index(std::size_t x, std::size_t y) const { return x * extent(Axis::y) + y; }
};

}  // namespace brinewave
