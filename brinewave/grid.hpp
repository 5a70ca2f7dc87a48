#pragma once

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
struct Grid {
  std::size_t ranks = 1;
  std::size_t tile_x = 16;
  std::size_t tile_y = 32;

  std::size_t tile(Axis axis) const { return axis == Axis::x ? tile_x : tile_y; }
  std::size_t extent(Axis axis) const { return ranks * tile(axis); }
  std::size_t tile_cells() const { return tile_x * tile_y; }
  std::size_t slab_cells() const { return ranks * tile_cells(); }
  std::size_t cells() const { return ranks * slab_cells(); }
  /// Numbers the cells in a way that does not depend on the ranks.
  std::uint64_t index(std::size_t x, std::size_t y) const { return x * extent(Axis::y) + y; }
};

}  // namespace brinewave
