#include "surface.hpp"

#include <array>
#include <cmath>

namespace brinewave {
namespace {

constexpr double kWavenumber = 1.7;

/// The four cells that a cubic B-spline reads around a place, and their weights.
struct Stencil {
  explicit Stencil(double place) {
    const double cell = place / kSpacing + Patch::kSide / 2.0;
    const double t = cell - std::floor(cell);
    const double u = 1 - t;
    first = static_cast<std::size_t>(std::llround(cell - t)) - 1;
    weights = {u * u * u / 6, 2.0 / 3 - t * t * (1 - t / 2), 2.0 / 3 - u * u * (1 - u / 2),
               t * t * t / 6};
  }
  /// The patch repeats beyond its edges, which lie in the haze.
  std::size_t cell(std::size_t i) const { return (first + i) % Patch::kSide; }

  std::size_t first;
  std::array<double, 4> weights{};
};

}  // namespace

Surface::Surface(const Patch& patch) : patch_(patch), crest_phase_(std::arg(envelope(0, 0))) {}

Complex Surface::envelope(double x, double y) const {
  const Stencil rows(x);
  const Stencil columns(y);
  Complex sum = 0;
  for (std::size_t i = 0; i < 4; ++i) {
    const Complex* row = &patch_.cells[rows.cell(i) * Patch::kSide];
    for (std::size_t j = 0; j < 4; ++j) {
      sum += rows.weights[i] * columns.weights[j] * row[columns.cell(j)];
    }
  }
  return sum;
}

double Surface::height(double x, double y) const {
  const Complex wave = envelope(x, y) * std::polar(kAmplitude, kWavenumber * x - crest_phase_);
  return std::real(wave + kWavenumber / 2 * wave * wave);
}

}  // namespace brinewave
