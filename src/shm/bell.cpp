#include "shm/bell.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

#include "base/clock.hpp"

namespace landfall {

std::uint64_t Bell::ring() {
  rung_at_.store(clock_now(), std::memory_order_relaxed);
  ++rings_;
  if (sleepers_.load() != 0) syscall(SYS_futex, &rings_, FUTEX_WAKE, INT_MAX);
  return poller_.load() == 0 ? 0 : poller_.exchange(0);
}

void Bell::wait(std::uint32_t seen, Duration timeout) {
  const timespec limit = to_timespec(timeout);
  ++sleepers_;
  syscall(SYS_futex, &rings_, FUTEX_WAIT, seen, &limit);
  --sleepers_;
}

}  // namespace landfall
