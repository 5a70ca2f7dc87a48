#include "pages.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>
#include <vector>

namespace workload {
namespace {

std::byte* map(void* address, std::size_t bytes, int flags) {
  void* pages =
      mmap(address, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
  if (pages == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  madvise(pages, bytes, MADV_NOHUGEPAGE);  // A neighbour's huge page would look like a touch.
  return static_cast<std::byte*>(pages);
}

}  // namespace

Pages::Pages(std::size_t bytes) : bytes_(map(nullptr, bytes, 0), bytes) {}

Pages::~Pages() { munmap(bytes_.data(), bytes_.size()); }

void Pages::replace() { map(bytes_.data(), bytes_.size(), MAP_FIXED); }

std::size_t Pages::touched_bytes() const {
  const std::size_t page = getpagesize();
  std::vector<unsigned char> resident((bytes_.size() + page - 1) / page);
  if (mincore(bytes_.data(), bytes_.size(), resident.data()) != 0) {
    throw std::system_error(errno, std::generic_category(), "mincore");
  }
  return page * std::ranges::count_if(resident, [](unsigned char flags) { return flags & 1; });
}

}  // namespace workload
