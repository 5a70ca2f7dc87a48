#pragma once

#include <cstdint>
#include <string>

namespace landfall {

struct Interface {
  std::string name;
  std::uint32_t address = 0;  ///< IPv4, in network byte order.
  int mtu = 0;
};

/// The interface called `wanted`. If that is empty: loopback for a job on one machine, and
/// otherwise the one most likely to reach other machines. Throws Error(Code::startup) if there is
/// none.
Interface choose_interface(const std::string& wanted, bool spans_machines);

}  // namespace landfall
