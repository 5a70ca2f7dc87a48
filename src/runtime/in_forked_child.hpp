#pragma once

#include <functional>

namespace landfall {

/// While it lives, each child that this process forks runs its action first, which must be
/// async-signal-safe.
class InForkedChild {
 public:
  explicit InForkedChild(std::function<void()> action);
  InForkedChild(const InForkedChild&) = delete;
  InForkedChild& operator=(const InForkedChild&) = delete;
  ~InForkedChild();

 private:
  std::function<void()> action_;
};

}  // namespace landfall
