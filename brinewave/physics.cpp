#include "physics.hpp"

#include <xxhash.h>

#include <cmath>
#include <numbers>

namespace brinewave {
namespace {

/// What one time step does to each Fourier mode, and the scale that FFTW's round trip lacks.
std::vector<Complex> mode_factors(std::size_t modes, Axis axis) {
  const auto count = static_cast<double>(modes);
  const double coefficient = axis == Axis::x ? 1 : -2;
  std::vector<Complex> factors(modes);
  for (std::size_t mode = 0; mode < modes; ++mode) {
    const auto periods = static_cast<double>(std::min(mode, modes - mode));
    const double wavenumber = 2 * std::numbers::pi * periods / (count * kSpacing);
    factors[mode] = std::polar(1 / count, -coefficient * wavenumber * wavenumber * kTimeStep);
  }
  return factors;
}

void focus_cell(Complex& cell, double time) { cell *= std::polar(1.0, 2 * std::norm(cell) * time); }

}  // namespace

Complex noisy_swell(std::uint64_t index, std::uint64_t seed) {
  const std::uint64_t bits = XXH3_64bits_withSeed(&index, sizeof index, seed);
  const auto noise = [](std::uint64_t half) {
    return std::ldexp(static_cast<std::int32_t>(half), -31);
  };
  return 1.0 + 0.1 * Complex(noise(bits), noise(bits >> 32));
}

void focus(Slab& slab, double time) {
  slab.for_each([time](std::size_t, std::size_t, Complex& cell) { focus_cell(cell, time); });
}

Dispersion::Dispersion(const Grid& grid, Axis axis)
    : factors_(mode_factors(grid.extent(axis), axis)),
      line_(fftw_alloc_complex(factors_.size()), fftw_free),
      forward_(plan(FFTW_FORWARD)),
      backward_(plan(FFTW_BACKWARD)) {}

Dispersion::Transform Dispersion::plan(int direction) const {
  const int length = static_cast<int>(factors_.size());
  return {fftw_plan_dft_1d(length, line_.get(), line_.get(), direction, FFTW_ESTIMATE),
          fftw_destroy_plan};
}

void Dispersion::apply(Slab& slab) {
  for (std::size_t line = 0; line < slab.lines(); ++line) {
    slab.read_line(line, values());
    disperse_values();
    slab.write_line(line, values());
  }
}

void Dispersion::focus_and_apply(Slab& slab, std::size_t line, double time) {
  slab.read_line(line, values());
  for (Complex& cell : values()) focus_cell(cell, time);
  disperse_values();
  slab.write_line(line, values());
}

void Dispersion::disperse_values() {
  const std::span modes = values();
  fftw_execute(forward_.get());
  for (std::size_t mode = 0; mode < modes.size(); ++mode) modes[mode] *= factors_[mode];
  fftw_execute(backward_.get());
}

}  // namespace brinewave
