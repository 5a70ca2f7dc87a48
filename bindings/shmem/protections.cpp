#include "protections.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdint>
#include <span>

namespace landfall::shmem {
namespace {

/// Enough of a line of the maps for its addresses and rights.
using Line = std::array<char, 40>;

/// Until `take` returns false.
template <class Take>
void read_maps(Take take) {
  const long file = syscall(SYS_openat, AT_FDCWD, "/proc/thread-self/maps", O_RDONLY | O_CLOEXEC);
  if (file < 0) return;
  std::array<char, 512> text{};
  Line line{};
  std::size_t length = 0;
  for (bool goes_on = true; goes_on;) {
    const long count = syscall(SYS_read, file, text.data(), text.size());
    goes_on = count > 0;
    for (long i = 0; goes_on && i < count; ++i) {
      if (length < line.size()) line[length++] = text[i];
      if (text[i] != '\n') continue;
      goes_on = take(line);
      length = 0;
    }
  }
  syscall(SYS_close, file);
}

}  // namespace

void Protections::note() {
  read_maps([&](const Line& line) {
    std::uintptr_t start = 0;
    std::uintptr_t end = 0;
    const char* const last = line.data() + line.size();
    const char* const dash = std::from_chars(line.data(), last, start, 16).ptr;
    const char* const rights = std::from_chars(dash + 1, last, end, 16).ptr + 1;
    const int access = (rights[0] == 'r' ? PROT_READ : 0) | (rights[1] == 'w' ? PROT_WRITE : 0) |
                       (rights[2] == 'x' ? PROT_EXEC : 0);
    const Segment pages{reinterpret_cast<std::byte*>(start), end - start};
    const auto holds = [&](const Segment& all) { return all.holds(pages.start, pages.bytes); };
    if (access != (PROT_READ | PROT_WRITE) && std::ranges::any_of(variable_pages(), holds))
      add({pages, access});
    return std::ranges::any_of(
        variable_pages(), [&](const Segment& all) { return pages.start < all.start + all.bytes; });
  });
}

void Protections::add(const Protection& protection) {
  if ((count_ + 1) * sizeof(Protection) > mapped_bytes_) {
    const std::size_t bytes = 2 * mapped_bytes_ + page_bytes();
    const long address = all_ == nullptr
                             ? syscall(SYS_mmap, nullptr, bytes, PROT_READ | PROT_WRITE,
                                       MAP_PRIVATE | MAP_ANONYMOUS, -1L, 0L)
                             : syscall(SYS_mremap, all_, mapped_bytes_, bytes, MREMAP_MAYMOVE);
    if (address == -1) return;
    all_ = reinterpret_cast<Protection*>(address);
    mapped_bytes_ = bytes;
  }
  all_[count_++] = protection;
}

void Protections::restore() const {
  for (const auto& [pages, access] : std::span(all_, count_))
    syscall(SYS_mprotect, pages.start, pages.bytes, access);
}

void Protections::forget() {
  if (all_ != nullptr) syscall(SYS_munmap, all_, mapped_bytes_);
  *this = {};
}

}  // namespace landfall::shmem
