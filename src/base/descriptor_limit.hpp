#pragma once

#include <sys/resource.h>

namespace landfall {

/// For a process that holds descriptors for each of many ranks or nodes.
inline void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace landfall
