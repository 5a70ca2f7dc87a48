#include "mappings.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <cstdint>

namespace landfall::shmem {
namespace {

/// Enough of a line of the maps for all but its path.
using Line = std::array<char, 96>;

MappedPart parse(const Line& line) {
  std::uintptr_t start = 0;
  std::uintptr_t end = 0;
  const char* const last = line.data() + line.size();
  const char* const dash = std::from_chars(line.data(), last, start, 16).ptr;
  const char* const rights = std::from_chars(dash + 1, last, end, 16).ptr + 1;
  MappedPart part{{reinterpret_cast<std::byte*>(start), end - start}};
  part.access = (rights[0] == 'r' ? PROT_READ : 0) | (rights[1] == 'w' ? PROT_WRITE : 0) |
                (rights[2] == 'x' ? PROT_EXEC : 0);
  const char* inode = rights;
  for (int field = 0; field < 3; ++field) inode = std::find(inode, last - 1, ' ') + 1;
  if (rights[3] == 's') std::from_chars(inode, last, part.shared_file);
  return part;
}

bool has_installed_guard(const Segment& pages) {
  constexpr int kPopulateRead = 22;
  return syscall(SYS_madvise, pages.start, pages.bytes, kPopulateRead) != 0 && errno == EFAULT;
}

/// The kernel's pm_scan_arg and page_region, which older headers lack.
struct PageScan {
  std::uint64_t size, flags, start, end, walk_end, runs, run_count, most_pages;
  std::uint64_t inverted_kinds, all_of_kinds, any_of_kinds, returned_kinds;
};
struct PageRun {
  std::uint64_t start, end, kinds;
};

}  // namespace

bool for_each_mapping(const Segment& within, const std::function<void(const MappedPart&)>& take) {
  const long file = syscall(SYS_openat, AT_FDCWD, "/proc/thread-self/maps", O_RDONLY | O_CLOEXEC);
  if (file < 0) return false;
  std::byte* const end = within.start + within.bytes;
  std::array<char, 512> text{};
  Line line{};
  std::size_t length = 0;
  bool has_found = false;
  bool is_past = false;
  for (long count = 1; count > 0 && !is_past;) {
    count = syscall(SYS_read, file, text.data(), text.size());
    for (long i = 0; i < count && !is_past; ++i) {
      if (length < line.size()) line[length++] = text[i];
      if (text[i] != '\n') continue;
      length = 0;
      MappedPart part = parse(line);
      std::byte* const first = std::max(part.pages.start, within.start);
      std::byte* const beyond = std::min(part.pages.start + part.pages.bytes, end);
      is_past = beyond == end;
      if (first >= beyond) continue;
      part.pages = {first, static_cast<std::size_t>(beyond - first)};
      has_found = true;
      take(part);
    }
  }
  syscall(SYS_close, file);
  return has_found && is_past;
}

void split_at_guards(const Segment& pages, const std::function<void(const Segment&, bool)>& take) {
  const bool has_guard = has_installed_guard(pages);
  const std::size_t half = pages.bytes / page_bytes() / 2 * page_bytes();
  if (!has_guard || half == 0) return take(pages, has_guard);
  split_at_guards({pages.start, half}, take);
  split_at_guards({pages.start + half, pages.bytes - half}, take);
}

void for_each_guard(const Segment& pages, const std::function<void(const Segment&)>& take) {
  constexpr std::uint64_t kGuardKind = 1 << 8;
  const long file =
      syscall(SYS_openat, AT_FDCWD, "/proc/thread-self/pagemap", O_RDONLY | O_CLOEXEC);
  if (file < 0) return;
  PageRun run{};
  PageScan scan{};
  scan.size = sizeof scan;
  scan.start = reinterpret_cast<std::uintptr_t>(pages.start);
  scan.end = scan.start + pages.bytes;
  scan.runs = reinterpret_cast<std::uintptr_t>(&run);
  scan.run_count = 1;
  scan.all_of_kinds = scan.returned_kinds = kGuardKind;
  while (scan.start < scan.end && syscall(SYS_ioctl, file, _IOWR('f', 16, PageScan), &scan) == 1) {
    take({reinterpret_cast<std::byte*>(run.start), run.end - run.start});
    scan.start = run.end;
  }
  syscall(SYS_close, file);
}

}  // namespace landfall::shmem
