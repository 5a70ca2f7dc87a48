#include "audit.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <array>
#include <cmath>
#include <numbers>

namespace brinewave {
namespace {

/// Some tens of times what rounding adds.
constexpr double kDriftPerStep = 1e-14;
constexpr double kDriftOfSumming = 1e-12;

/// This slab's part of the mean of |A|^2. In fixed point, so that it shares one reduction with the
/// hashes. A mean beyond the range, or a NaN, becomes a value that no conserved field has.
std::uint64_t mass_share(const Slab& slab) {
  long double sum = 0;
  for (const Complex& cell : slab.cells()) sum += std::norm(cell);
  const double share = static_cast<double>(sum) / static_cast<double>(slab.grid().cells());
  return std::llround(std::ldexp(std::fmin(share, std::numbers::pi), 60));
}

}  // namespace

std::uint64_t Audit::hash_tiles(std::span<const Complex> tiles, bool sent) const {
  const std::uint64_t self = team_.rank();
  std::uint64_t sum = 0;
  for (std::uint64_t peer = 0; peer < grid_.ranks; ++peer) {
    const std::array place = {totals_.transposes, sent ? self : peer, sent ? peer : self};
    const auto tile = tiles.subspan(peer * grid_.tile_cells(), grid_.tile_cells());
    sum += XXH3_64bits_withSeed(tile.data(), tile.size_bytes(), XXH3_64bits(&place, sizeof place));
  }
  return sum;
}

void Audit::note_sent(std::span<const Complex> tiles) { in_flight_ = hash_tiles(tiles, true); }

void Audit::note_received(std::span<const Complex> tiles) {
  totals_.sent_less_received += in_flight_ - hash_tiles(tiles, false);
  totals_.bytes_checked += tiles.size_bytes();
  ++totals_.transposes;
}

void Audit::check(const Slab& slab) {
  std::array sums = {totals_.sent_less_received, mass_share(slab)};
  team_.allreduce(sums, landfall::Reduction::sum);
  if (sums[0] != 0) {
    throw CheckFailed(
        fmt::format("step {} did not receive the tiles that it sent", totals_.transposes));
  }
  const auto mass = static_cast<double>(sums[1]);
  if (!first_mass_) first_mass_ = mass;
  drift_ = std::abs(mass / *first_mass_ - 1);
  if (drift_ > kDriftOfSumming + kDriftPerStep * static_cast<double>(totals_.transposes)) {
    throw CheckFailed(fmt::format("the sum of |A|^2 has changed by {:.1e} of itself after step {}",
                                  drift_, totals_.transposes));
  }
}

std::uint64_t hash_field(const landfall::Team& team, const Slab& slab) {
  std::uint64_t sum = 0;
  slab.for_each([&](std::size_t x, std::size_t y, const Complex& cell) {
    sum += XXH3_64bits_withSeed(&cell, sizeof cell, slab.grid().index(x, y));
  });
  return team.allreduce(sum, landfall::Reduction::sum);
}

}  // namespace brinewave
