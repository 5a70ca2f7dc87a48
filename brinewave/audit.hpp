#pragma once

#include <landfall/landfall.hpp>
#include <optional>
#include <stdexcept>

#include "slab.hpp"

namespace brinewave {

/// A check failed. Every rank throws it at the same call.
struct CheckFailed : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// The two checks on every step.
///
/// The sum of |A|^2 must not change. Swapped tiles would not change it either, so each tile is also
/// hashed with its step, source and target at both ends, and the two sums must be equal.
class Audit {
 public:
  /// What the audit has counted so far, for a checkpoint.
  struct Totals {
    std::uint64_t transposes = 0;
    std::uint64_t sent_less_received = 0;
    std::uint64_t bytes_checked = 0;
  };

  Audit(landfall::Team team, const Grid& grid) : team_(std::move(team)), grid_(grid) {}

  void note_sent(std::span<const Complex> tiles);
  void note_received(std::span<const Complex> tiles);

  /// Collective. Checks the slabs, and the transposes that have been received.
  void check(const Slab& slab);

  /// The relative change in the sum of |A|^2 between the first check and the last.
  double drift() const { return drift_; }
  /// The bytes that this rank has received and hashed.
  std::uint64_t bytes_checked() const { return totals_.bytes_checked; }
  Totals& totals() { return totals_; }

 private:
  std::uint64_t hash_tiles(std::span<const Complex> tiles, bool sent) const;

  landfall::Team team_;
  Grid grid_;
  Totals totals_;
  std::uint64_t in_flight_ = 0;
  std::optional<double> first_mass_;
  double drift_ = 0;
};

/// Collective. A hash of every bit of the field, however it is cut into slabs.
std::uint64_t hash_field(const landfall::Team& team, const Slab& slab);

}  // namespace brinewave
