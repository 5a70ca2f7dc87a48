#pragma once

#include <fftw3.h>

#include <memory>
#include <vector>

#include "slab.hpp"

namespace brinewave {

// The parts of i A_t + A_xx - 2 A_yy + 2 |A|^2 A = 0. Each is solved exactly on its own.

/// A = 1 plus 10% noise, drawn from the cell's index alone.
Complex noisy_swell(std::uint64_t index, std::uint64_t seed);

/// The nonlinear term, for `time`: higher waves run ahead in phase.
void focus(Slab& slab, double time);

/// The second derivative along one axis, for one time step.
///
/// Every line goes through the same buffer and the same plans, chosen without timing anything. So
/// its bits depend neither on the run nor on which rank holds it.
class Dispersion {
 public:
  Dispersion(const Grid& grid, Axis axis);
  void apply(Slab& slab);
  /// focus() for `time` and then apply(), on one line.
  void focus_and_apply(Slab& slab, std::size_t line, double time);

 private:
  using Transform = std::unique_ptr<fftw_plan_s, decltype(&fftw_destroy_plan)>;
  Transform plan(int direction) const;
  std::span<Complex> values() const {
    return {reinterpret_cast<Complex*>(line_.get()), factors_.size()};
  }
  void disperse_values();

  std::vector<Complex> factors_;
  std::unique_ptr<fftw_complex[], decltype(&fftw_free)> line_;
  Transform forward_;
  Transform backward_;
};

}  // namespace brinewave
