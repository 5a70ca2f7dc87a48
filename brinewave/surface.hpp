#pragma once

#include "patch.hpp"

namespace brinewave {

/// The water's height over a patch: a Stokes wave whose amplitude and phase follow the envelope.
/// Places are in the equation's units, with the highest crest at the origin.
class Surface {
 public:
  /// The amplitude of a wave with |A| = 1.
  static constexpr double kAmplitude = 0.13;

  explicit Surface(const Patch& patch);
  double height(double x, double y) const;

 private:
  Complex envelope(double x, double y) const;

  const Patch& patch_;
  double crest_phase_;
};

}  // namespace brinewave
