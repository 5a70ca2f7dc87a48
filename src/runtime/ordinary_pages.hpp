#pragma once

#include <mutex>
#include <set>

#include "shm/node_memory.hpp"

namespace landfall {

/// With its other needs, the library then takes under 16 MiB for a step. It holds what 1,024 ranks
/// send to one in blocks of 8 KiB.
inline constexpr std::uint64_t kRoomForCopies = 12 << 20;

/// The kernel finds the pages of each row anew, so their owner copies shorter rows faster.
inline constexpr std::uint64_t kLeastMappedRow = 2 << 10;

/// Whether a copy of that `traffic` would cost more than the borrower's system calls.
bool is_worth_lending(Borrower borrower, const Traffic& traffic);

/// Whether the kernel can make that `use` of the pages at both ends of these `addresses`. It cannot
/// reach a device's memory, or a page that a signal handler must first unprotect.
bool is_plain_memory(const Extent& addresses, Use use);

/// Takes the page faults of that use in the calling thread, and changes no byte. A bad address
/// raises SIGSEGV here, as the program's own access would.
void fault_in_pages(const Extent& addresses, Use use);

/// The same for buffers that are used again and again. Touching all their pages took up to a sixth
/// of a step. So it then touches a few, and goes on only if one of those was missing. A page that
/// it overlooks is fetched by whoever copies it. Any thread may call.
class TouchedPages {
 public:
  void fault_in(const Extent& addresses, Use use);

 private:
  bool is_repeat(const Extent& addresses, Use use);

  std::mutex mutex_;
  std::set<std::tuple<std::uint64_t, std::uint64_t, Use>> touched_;
};

}  // namespace landfall
