#pragma once

#include <poll.h>

#include <array>
#include <cerrno>
#include <span>

#include "base/clock.hpp"
#include "base/fd.hpp"

namespace landfall {

/// Polls once. After SIGCONT, ppoll() sleeps for all that was left at the SIGSTOP, so long waits
/// use poll(), which keeps its deadline but counts only milliseconds.
inline int poll_for(std::span<pollfd> sources, Duration timeout) {
  using std::chrono::milliseconds;
  if (timeout > milliseconds(20) && timeout < std::chrono::minutes(1)) {
    const auto whole = std::chrono::ceil<milliseconds>(timeout);
    return poll(sources.data(), sources.size(), static_cast<int>(whole.count()));
  }
  const timespec left = to_timespec(timeout);
  return ppoll(sources.data(), sources.size(), &left, nullptr);
}

/// False if the deadline came first. It allocates nothing, or a rank without memory would die here.
template <std::size_t Count>
bool wait_any_readable(const int (&fds)[Count], Time deadline) {  // NOLINT(*-avoid-c-arrays)
  std::array<pollfd, Count> polled{};
  for (std::size_t i = 0; i < Count; ++i) polled[i] = {fds[i], POLLIN, 0};
  int ready = 0;
  do {
    ready = poll_for(polled, deadline - clock_now());
  } while (ready < 0 && errno == EINTR);
  return ready > 0;
}

inline bool wait_readable(const Fd& fd, Time deadline) {
  return wait_any_readable({fd.get()}, deadline);
}

}  // namespace landfall
