#include "runtime/shared_pages.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <limits>

#include "base/fd.hpp"

namespace landfall {
namespace {

/// Whether the pages at both ends are there, and belong to no file. It spares most calls the maps.
bool is_private(const Extent& addresses) {
  constexpr std::uint64_t kPresent = std::uint64_t{1} << 63;
  constexpr std::uint64_t kOfFile = std::uint64_t{1} << 61;
  const Fd pages(open("/proc/thread-self/pagemap", O_RDONLY | O_CLOEXEC));
  const auto is_private_page = [&](std::uint64_t address) {
    std::uint64_t entry = 0;
    const auto place = static_cast<off_t>(address / getpagesize() * sizeof entry);
    return pread(pages.get(), &entry, sizeof entry, place) > 0 &&
           (entry & (kPresent | kOfFile)) == kPresent;
  };
  return pages && is_private_page(addresses.offset) &&
         is_private_page(addresses.offset + addresses.bytes - 1);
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
  if (is_private(written)) return false;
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
  return !maps.eof();
}

}  // namespace landfall
