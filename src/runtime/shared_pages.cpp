#include "runtime/shared_pages.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <limits>

#include "base/fd.hpp"

namespace landfall {
namespace {

/// Whether all these pages are there, and belong to no file. It spares most calls the maps.
bool is_private(const Extent& addresses) {
  constexpr std::uint64_t kPresent = std::uint64_t{1} << 63;
  constexpr std::uint64_t kOfFile = std::uint64_t{1} << 61;
  constexpr std::uint64_t kMostPages = 4096;  // The maps are read sooner than more.
  std::uint64_t page = addresses.offset / getpagesize();
  const std::uint64_t end = divide_up(addresses.offset + addresses.bytes, getpagesize());
  if (end - page > kMostPages) return false;
  const Fd file(open("/proc/thread-self/pagemap", O_RDONLY | O_CLOEXEC));
  for (std::array<std::uint64_t, 256> room{}; page < end; page += room.size()) {
    const std::span entries = std::span(room).first(std::min(room.size(), end - page));
    const ssize_t got = pread(file.get(), room.data(), entries.size_bytes(),
                              static_cast<off_t>(page * sizeof room[0]));
    const auto is_other = [](std::uint64_t entry) {
      return (entry & (kPresent | kOfFile)) != kPresent;
    };
    if (got != static_cast<ssize_t>(entries.size_bytes()) || std::ranges::any_of(entries, is_other))
      return false;
  }
  return true;
}

/// Addresses that show a file.
struct View {
  std::string device;
  std::uint64_t inode = 0;
  std::uint64_t shift = 0;  ///< From an offset in the file to its address.
  Extent offsets{};
};

}  // namespace

bool may_share_pages(const Extent& read, const Extent& written) {
  if (read.bytes == 0 || written.bytes == 0 || is_private(written) || is_private(read))
    return false;
  std::vector<View> sources;
  std::vector<View> targets;
  std::ifstream maps("/proc/thread-self/maps");
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  std::uint64_t offset = 0;
  std::string rights;
  char dash = 0;
  for (View view; maps >> std::hex >> start >> dash >> end >> rights >> offset >> view.device >>
                  std::dec >> view.inode;
       maps.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    if (start >= std::max(read.offset + read.bytes, written.offset + written.bytes)) break;
    const auto note = [&](const Extent& addresses, std::vector<View>& views) {
      const std::uint64_t from = std::max(start, addresses.offset);
      const std::uint64_t to = std::min(end, addresses.offset + addresses.bytes);
      view.shift = start - offset;
      view.offsets = {from - view.shift, to - from};
      if (from < to) views.push_back(view);
    };
    note(read, sources);
    if (rights.ends_with('s')) note(written, targets);
  }
  for (const View& source : sources) {
    for (const View& target : targets) {
      if (source.device == target.device && source.inode == target.inode &&
          source.shift != target.shift && overlap(source.offsets, target.offsets))
        return true;
    }
  }
  return maps.fail() && !maps.eof();
}

}  // namespace landfall
