#pragma once

#include <poll.h>

#include <algorithm>
#include <initializer_list>
#include <vector>

#include "base/time.hpp"

namespace landfall {

inline Time read_clock() { return std::chrono::steady_clock::now(); }

/// May return early, so callers check what they wait for.
inline void wait_until_readable(std::initializer_list<int> fds, Time deadline) {
  using namespace std::chrono_literals;
  std::vector<pollfd> polled;
  for (const int fd : fds) polled.push_back({fd, POLLIN, 0});
  const Time now = read_clock();
  const Duration left = std::clamp<Time>(deadline, now, now + 1h) - now;
  ::poll(polled.data(), polled.size(),
         static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(left).count()));
}

}  // namespace landfall
