#pragma once

#include <cstdint>
#include <functional>

namespace landfall {

/// Lets work that may take seconds end early, once nobody needs its result.
class Stamina {
 public:
  struct Needless {};

  Stamina() = default;
  explicit Stamina(std::function<bool()> is_needless) : is_needless_(std::move(is_needless)) {}

  /// Call for each small piece of the work. Throws Needless.
  void spend() const {
    if (++spent_ % (1 << 16) == 0 && is_needless_ && is_needless_()) throw Needless{};
  }

 private:
  std::function<bool()> is_needless_;
  mutable std::uint32_t spent_ = 0;
};

}  // namespace landfall
