#pragma once

#include <unistd.h>

#include <array>
#include <climits>
#include <fstream>
#include <string>

namespace landfall {

/// The kernel draws it anew as it starts. Empty without /proc.
inline std::string boot_id() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return boot;
}

inline std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), name.size() - 1);
  return name.data();
}

}  // namespace landfall
