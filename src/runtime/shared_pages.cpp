#include "runtime/shared_pages.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <limits>
#include <sstream>

#include "runtime/page_map.hpp"

namespace landfall {
namespace {

/// The argument of PROCMAP_QUERY, which the headers of Linux before 6.11 lack.
struct MapQuery {
  static constexpr std::uint64_t kShared = 0x08;
  static constexpr std::uint64_t kOrNext = 0x10;

  std::uint64_t size = sizeof(MapQuery);
  std::uint64_t query_flags = kOrNext;
  std::uint64_t address = 0;
  // The answer.
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  std::uint64_t flags = 0;
  std::uint64_t page_size = 0;
  std::uint64_t offset = 0;
  std::uint64_t inode = 0;
  std::uint32_t device_major = 0;
  std::uint32_t device_minor = 0;
  std::array<std::uint64_t, 3> name_and_build_id = {};
};
constexpr unsigned long kQueryMap = _IOWR('f', 17, MapQuery);

/// Empty if the mapping from `start` to `end` has none of the `addresses`.
Extent part_of(const Extent& addresses, std::uint64_t start, std::uint64_t end) {
  const std::uint64_t from = std::max(start, addresses.offset);
  return {from, std::max(from, std::min(end, addresses.offset + addresses.bytes)) - from};
}

}  // namespace

// The maps of a thread cannot be read once it has ended, unless it was the main one.
SharedPages::SharedPages()
    : maps_(open("/proc/self/maps", O_RDONLY | O_CLOEXEC)), pagemap_(open_page_map()) {}

SharedPages::Views SharedPages::query_views(const Extent& addresses) const {
  std::vector<View> views;
  for (MapQuery query{.address = addresses.offset};
       query.address - addresses.offset < addresses.bytes; query.address = query.end) {
    if (ioctl(maps_.get(), kQueryMap, &query) != 0) return std::nullopt;
    const std::uint64_t shift = query.start - query.offset;
    const bool is_shared = (query.flags & MapQuery::kShared) != 0;
    const Extent part = part_of(addresses, query.start, query.end);
    if (part.bytes == 0 || (query.inode == 0 && !is_shared)) continue;
    views.push_back({makedev(query.device_major, query.device_minor),
                     query.inode,
                     shift,
                     {part.offset - shift, part.bytes},
                     is_shared});
  }
  return views;
}

SharedPages::Views SharedPages::read_views(const Extent& addresses) const {
  std::stringstream maps;
  {
    const std::scoped_lock lock(reading_);
    std::array<char, 4096> room;
    off_t done = 0;
    for (ssize_t got = 0; (got = pread(maps_.get(), room.data(), room.size(), done)) != 0;
         done += got) {
      if (got < 0 || !maps.write(room.data(), got)) return std::nullopt;
    }
    if (done == 0) return std::nullopt;
  }
  std::vector<View> views;
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  std::uint64_t offset = 0;
  std::uint64_t inode = 0;
  unsigned device_major = 0;
  unsigned device_minor = 0;
  std::string rights;
  for (char sign = 0; maps >> std::hex >> start >> sign >> end >> rights >> offset >>
                      device_major >> sign >> device_minor >> std::dec >> inode;
       maps.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    if (start >= addresses.offset + addresses.bytes) return views;
    const std::uint64_t shift = start - offset;
    const Extent part = part_of(addresses, start, end);
    if (part.bytes == 0) continue;
    views.push_back({makedev(device_major, device_minor),
                     inode,
                     shift,
                     {part.offset - shift, part.bytes},
                     rights.ends_with('s')});
  }
  return maps.eof() ? Views(std::move(views)) : std::nullopt;
}

/// Whether all these pages are there, and belong to no file.
bool SharedPages::is_private(std::span<const Extent> stretches) const {
  constexpr std::uint64_t kMostPages = 32 << 10;  // The maps are read sooner than more.
  return pages_to_ask(stretches) <= kMostPages &&
         all_pages_are(pagemap_, stretches, PageState::anonymous);
}

/// Before Linux 6.11 only the text of the maps names the files. Reading that costs more than a
/// small step, so the flags of the blocks' pages come first.
bool SharedPages::may_alias(const BlockAddresses& read, const BlockAddresses& written) const {
  if (read.hull.bytes == 0 || written.hull.bytes == 0) return false;
  Views sources = query_views(read.hull);
  if (!sources) {
    if (is_private(read.stretches()) || is_private(written.stretches())) return false;
    sources = read_views(read.hull);
  }
  if (sources && sources->empty()) return false;
  Views targets = query_views(written.hull);
  if (!targets) targets = read_views(written.hull);
  if (!targets) return true;
  return std::ranges::any_of(*targets, [&](const View& target) {
    const auto shows_target = [&](const View& source) {
      return source.device == target.device && source.inode == target.inode &&
             source.shift != target.shift && overlap(source.offsets, target.offsets);
    };
    return target.is_shared && (!sources || std::ranges::any_of(*sources, shows_target));
  });
}

}  // namespace landfall
