#include "runtime/page_map.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace landfall {

Fd open_page_map() { return Fd(open("/proc/thread-self/pagemap", O_RDONLY | O_CLOEXEC)); }

bool all_pages_are(const Fd& page_map, const Extent& addresses, PageState state) {
  constexpr std::uint64_t kPresent = std::uint64_t{1} << 63;
  constexpr std::uint64_t kOfFile = std::uint64_t{1} << 61;
  constexpr std::uint64_t kExclusive = std::uint64_t{1} << 56;
  const std::uint64_t wanted = kPresent | (state == PageState::unshared ? kExclusive : 0);
  const auto is_other = [&](std::uint64_t entry) { return (entry & (wanted | kOfFile)) != wanted; };

  std::uint64_t page = addresses.offset / getpagesize();
  const std::uint64_t end = divide_up(addresses.offset + addresses.bytes, getpagesize());
  for (std::array<std::uint64_t, 256> room{}; page < end; page += room.size()) {
    const std::span entries = std::span(room).first(std::min(room.size(), end - page));
    const ssize_t got = pread(page_map.get(), room.data(), entries.size_bytes(),
                              static_cast<off_t>(page * sizeof room[0]));
    if (got != static_cast<ssize_t>(entries.size_bytes()) || std::ranges::any_of(entries, is_other))
      return false;
  }
  return true;
}

}  // namespace landfall
