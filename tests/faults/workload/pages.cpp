#include "pages.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <memory>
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

std::span<std::byte> punch_pages(std::span<std::byte> shared) {
  const std::size_t page = getpagesize();
  void* first = shared.data();
  std::size_t bytes = shared.size();
  if (std::align(page, page, first, bytes) == nullptr) return {};
  bytes -= bytes % page;
  if (madvise(first, bytes, MADV_REMOVE) != 0) {
    throw std::system_error(errno, std::generic_category(), "madvise");
  }
  return {static_cast<std::byte*>(first), bytes};
}

std::size_t touched_bytes(std::span<std::byte> pages) {
  const std::size_t page = getpagesize();
  std::vector<unsigned char> resident((pages.size() + page - 1) / page);
  if (mincore(pages.data(), pages.size(), resident.data()) != 0) {
    throw std::system_error(errno, std::generic_category(), "mincore");
  }
  return page * std::ranges::count_if(resident, [](unsigned char flags) { return flags & 1; });
}

}  // namespace workload
