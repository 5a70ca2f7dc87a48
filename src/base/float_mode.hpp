#pragma once

#include <cfenv>

namespace landfall {

/// While it lives, this thread rounds to nearest, keeps subnormals and does not trap. Any thread of
/// any rank may add up a reduction, and all must get the same bits.
class DefaultFloatMode {
 public:
  DefaultFloatMode() {
    std::fegetenv(&before_);
    std::fesetenv(FE_DFL_ENV);
  }
  DefaultFloatMode(const DefaultFloatMode&) = delete;
  DefaultFloatMode& operator=(const DefaultFloatMode&) = delete;
  ~DefaultFloatMode() { std::fesetenv(&before_); }

 private:
  std::fenv_t before_{};
};

}  // namespace landfall
