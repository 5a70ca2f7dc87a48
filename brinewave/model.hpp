#pragma once

#include <functional>
#include <landfall/landfall.hpp>

#include "audit.hpp"
#include "physics.hpp"

namespace brinewave {

/// The options that make two runs the same forecast.
struct Sea {
  std::uint64_t cells_x = 0;
  std::uint64_t cells_y = 0;
  std::uint64_t seed = 0;

  bool operator==(const Sea&) const = default;
};

/// Steps the field by Strang splitting: half a step of focusing, dispersion, the other half.
///
/// Dispersion along x and along y commute, so a step needs one transpose: it does the axis that the
/// slabs lie along, transposes, and does the other. The next step goes the opposite way.
class Model {
 public:
  using Field = std::function<Complex(std::size_t x, std::size_t y)>;

  /// Collective, like all calls that change the model.
  Model(landfall::Job& job, const Grid& grid, const Field& initial);

  /// Computes up to the transpose, whose lines leave as they are done. Runs the checks while the
  /// last of them travel.
  void begin_step();
  /// Returns the tiles that have arrived, by source.
  std::span<Complex> await_tiles();
  void end_step();

  /// Applies the half step of focusing that would be merged with the next step's, and checks the
  /// last step. Call it before reading the field.
  void settle();

  /// Between two steps. A state that the audit would reject is never saved.
  void checkpoint(landfall::Job& job, int step, const Sea& sea);
  /// Returns the steps that an earlier attempt has done already. Throws CheckFailed if they were
  /// those of another sea.
  int restore(landfall::Job& job, const Sea& sea);

  const Slab& slab() const { return slab_; }
  const Audit& audit() const { return audit_; }

 private:
  /// A checkpoint has the field as one array, in which the lines along `axis` follow each other.
  const landfall::Decomposition& cut(const landfall::Team& world, Axis axis);
  std::optional<std::uint64_t> restore_lines(landfall::Job& job, Sea& sea);

  Dispersion& dispersion() { return slab_.along() == Axis::x ? along_x_ : along_y_; }

  landfall::Buffer<Complex> cells_;
  landfall::Buffer<Complex> arrivals_;
  landfall::Plan transpose_;
  Slab slab_;
  Dispersion along_x_;
  Dispersion along_y_;
  Audit audit_;
  double focusing_owed_ = 0;
  std::array<std::optional<landfall::Decomposition>, 2> cuts_;  ///< By axis.
  std::vector<Complex> saved_lines_;
};

}  // namespace brinewave
