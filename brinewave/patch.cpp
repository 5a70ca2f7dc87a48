#include "patch.hpp"

#include <algorithm>
#include <array>
#include <limits>
#include <numeric>

namespace brinewave {
namespace {

struct Peak {
  double height;
  std::size_t x, y;
};

struct PlacedCell {
  std::uint64_t place;
  Complex value;
};

/// Ties go to the lowest x and then y, so that the picture does not depend on the slabs.
Peak find_peak(const landfall::Team& team, const Slab& slab) {
  constexpr std::size_t kNowhere = std::numeric_limits<std::size_t>::max();
  double top = 0;
  for (const Complex& cell : slab.cells()) top = std::max(top, std::norm(cell));
  top = team.allreduce(top, landfall::Reduction::max);
  std::pair mine(kNowhere, kNowhere);
  slab.for_each([&](std::size_t x, std::size_t y, const Complex& cell) {
    if (std::norm(cell) >= top) mine = std::min(mine, std::pair(x, y));
  });
  const std::size_t x = team.allreduce(mine.first, landfall::Reduction::min);
  return {std::sqrt(top), x,
          team.allreduce(mine.first == x ? mine.second : kNowhere, landfall::Reduction::min)};
}

std::vector<PlacedCell> cells_around(const Slab& slab, const Peak& centre) {
  const std::size_t length = slab.grid().extent(Axis::x);
  const std::size_t width = slab.grid().extent(Axis::y);
  // What to add to a coordinate to move the centre to the patch's middle, without going below 0.
  const std::size_t shift_x = Patch::kSide / 2 + length - centre.x;
  const std::size_t shift_y = Patch::kSide / 2 + width - centre.y;
  std::vector<PlacedCell> cells;
  slab.for_each([&](std::size_t x, std::size_t y, const Complex& cell) {
    for (std::size_t i = (x + shift_x) % length; i < Patch::kSide; i += length) {
      for (std::size_t j = (y + shift_y) % width; j < Patch::kSide; j += width) {
        cells.push_back({i * Patch::kSide + j, cell});
      }
    }
  });
  return cells;
}

}  // namespace

Patch gather_patch(const landfall::Team& team, const Slab& slab) {
  const Peak peak = find_peak(team, slab);
  const std::vector<PlacedCell> mine = cells_around(slab, peak);

  std::vector<std::uint64_t> counts(team.rank() == 0 ? team.size() : 0);
  team.gather(std::array<std::uint64_t, 1>{mine.size()}, counts, 0);
  std::vector<PlacedCell> all(std::reduce(counts.begin(), counts.end()));
  team.gatherv(mine, all, {counts}, 0);

  Patch patch{peak.height, std::vector<Complex>(all.size())};
  for (const PlacedCell& cell : all) patch.cells[cell.place] = cell.value;
  return patch;
}

}  // namespace brinewave
