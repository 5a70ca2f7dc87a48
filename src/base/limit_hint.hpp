#pragma once

#include <sys/resource.h>

#include <cerrno>
#include <string>

namespace landfall {

inline constexpr const char* kNoFreePort =
    "no ephemeral port is free; widen net.ipv4.ip_local_port_range";

/// What to add to the message of a call that failed with `error`, if a limit is the cause. EAGAIN
/// is taken to come from starting a process or a thread.
inline std::string limit_hint(int error) {
  if (error == EAGAIN) return "; raise ulimit -u, or the control group's pids.max";
  if (error == ENFILE) return "; raise fs.file-max";
  if (error != EMFILE) return "";
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return "; raise ulimit -n, which is " + std::to_string(limit.rlim_cur);
}

}  // namespace landfall
