#pragma once

#include <sys/resource.h>

#include "base/fd.hpp"
#include "base/scope_exit.hpp"

namespace landfall::test {

/// Lowers a soft limit until the result goes out of scope.
inline auto lower_limit(int resource, rlim_t most) {
  rlimit before{};
  getrlimit(resource, &before);
  const rlimit lowered{most, before.rlim_max};
  checked(setrlimit(resource, &lowered), "lower a limit");
  return ScopeExit([=] { setrlimit(resource, &before); });
}

}  // namespace landfall::test
