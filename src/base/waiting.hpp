#pragma once

#include <poll.h>

#include <cerrno>
#include <initializer_list>
#include <vector>

#include "base/clock.hpp"
#include "base/fd.hpp"

namespace landfall {

/// False if the deadline came first.
inline bool wait_any_readable(std::initializer_list<int> fds, Time deadline) {
  std::vector<pollfd> polled;
  for (const int fd : fds) polled.push_back({fd, POLLIN, 0});
  int ready = 0;
  do {
    const timespec left = to_timespec(deadline - clock_now());
    ready = ppoll(polled.data(), polled.size(), &left, nullptr);
  } while (ready < 0 && errno == EINTR);
  return ready > 0;
}

inline bool wait_readable(const Fd& fd, Time deadline) {
  return wait_any_readable({fd.get()}, deadline);
}

}  // namespace landfall
