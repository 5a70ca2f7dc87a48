#include "runtime/page_map.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <utility>

namespace landfall {
namespace {

constexpr std::uint64_t kPagesPerRead = 256;

/// The first, and the one after the last.
std::pair<std::uint64_t, std::uint64_t> pages_of(const Extent& addresses) {
  return {addresses.offset / getpagesize(),
          divide_up(addresses.offset + addresses.bytes, getpagesize())};
}

/// How many one read should take from `page` on, which the first of `stretches` has.
std::uint64_t pages_in_reach(std::uint64_t page, std::span<const Extent> stretches) {
  std::uint64_t last_end = page;
  for (const Extent& stretch : stretches) {
    const auto [first, end] = pages_of(stretch);
    if (first >= page + kPagesPerRead) break;
    last_end = std::max(last_end, end);
  }
  return std::min(last_end - page, kPagesPerRead);
}

}  // namespace

Fd open_page_map() { return Fd(open("/proc/thread-self/pagemap", O_RDONLY | O_CLOEXEC)); }

bool all_pages_are(const Fd& page_map, std::span<const Extent> stretches, PageState state) {
  constexpr std::uint64_t kPresent = std::uint64_t{1} << 63;
  constexpr std::uint64_t kOfFile = std::uint64_t{1} << 61;
  constexpr std::uint64_t kExclusive = std::uint64_t{1} << 56;
  const std::uint64_t wanted = kPresent | (state == PageState::unshared ? kExclusive : 0);
  const auto is_other = [&](std::uint64_t entry) { return (entry & (wanted | kOfFile)) != wanted; };

  std::array<std::uint64_t, kPagesPerRead> room;
  Extent known;  // The pages in `room`.
  for (; !stretches.empty(); stretches = stretches.subspan(1)) {
    for (auto [page, end] = pages_of(stretches.front()); page < end; ++page) {
      if (page - known.offset >= known.bytes) {
        known = {page, pages_in_reach(page, stretches)};
        const std::size_t bytes = known.bytes * sizeof room[0];
        const auto place = static_cast<off_t>(page * sizeof room[0]);
        if (std::cmp_not_equal(pread(page_map.get(), room.data(), bytes, place), bytes))
          return false;
      }
      if (is_other(room[page - known.offset])) return false;
    }
  }
  return true;
}

std::uint64_t pages_to_ask(std::span<const Extent> stretches) {
  constexpr std::uint64_t kPagesPerCall = 64;
  std::uint64_t pages = 0;
  std::uint64_t done = 0;
  for (const Extent& stretch : stretches) {
    const auto [first, end] = pages_of(stretch);
    const std::uint64_t from = std::max(first, done);
    pages += std::min(from - done, kPagesPerCall) + (std::max(end, from) - from);
    done = std::max(done, end);
  }
  return pages;
}

}  // namespace landfall
