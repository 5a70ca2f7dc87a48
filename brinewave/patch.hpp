#pragma once

#include <landfall/landfall.hpp>
#include <vector>

#include "slab.hpp"

namespace brinewave {

/// A square of the field, with the highest wave in its middle. A smaller grid repeats to fill it.
struct Patch {
  static constexpr std::size_t kSide = 256;

  double highest = 0;          ///< The largest |A| in the whole field.
  std::vector<Complex> cells;  ///< At x * kSide + y. Only the team's rank 0 has them.
};

/// Collective. The patch is 1 MiB, however large the field is.
Patch gather_patch(const landfall::Team& team, const Slab& slab);

}  // namespace brinewave
