// The thread that serves static variables asks whether a page is open, and then stores to it. An
// mprotect between the two would kill the PE.
#include "protection.hpp"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "base/blocked_signals.hpp"
#include "executable.hpp"
#include "landfall/pe.hpp"

namespace landfall::shmem {
namespace {

std::atomic<pid_t> serving_process = 0;

bool may_meet_a_peer(const void* address, std::size_t bytes) {
  if (serving_process == 0) return false;
  const auto first = reinterpret_cast<std::uintptr_t>(address);
  const std::uintptr_t page = getpagesize();
  const auto shares_a_page = [&](const Extent& range) {
    return first < range.offset + range.bytes && range.offset / page * page < first + bytes;
  };
  // A forked child may have copied the lock while it was held.
  return std::ranges::any_of(variables(), shares_a_page) && serving_process == getpid();
}

}  // namespace

void order_mprotect_with_peers() { serving_process = getpid(); }

}  // namespace landfall::shmem

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" LANDFALL_API int mprotect(void* address, std::size_t bytes, int access) noexcept {
  const auto protect = [&] {
    return static_cast<int>(syscall(SYS_mprotect, address, bytes, long{access}));
  };
  if (!landfall::shmem::may_meet_a_peer(address, bytes)) return protect();
  const landfall::BlockedSignals no_handler_keeps_the_lock;
  const std::scoped_lock lock(landfall::detail::pe_protection_mutex());
  return protect();
}
