#include "runtime/memory.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace landfall {
namespace {

constexpr std::uint64_t kPage = 4096;
/// Long enough that fetching the pages again costs a program little, however it uses them.
constexpr Duration kSweepPeriod = std::chrono::seconds(10);

}  // namespace

Memory::Memory(std::uint64_t heap_bytes, std::uint64_t private_bytes)
    : heap_bytes_(heap_bytes),
      private_start_(round_up(heap_bytes + 1, Backing::kSlice)),
      file_(make_memory_file("landfall-heap", private_start_ + private_bytes)),
      mapping_(file_),
      heap_(0),
      private_(private_start_),
      backing_(file_, private_start_) {}

void Memory::reserve_heap(std::uint64_t from) {
  reserve_pages(file_, {from, heap_bytes_ - from}, Code::startup);
}

std::uint64_t Memory::find_in_heap(std::uint64_t bytes, std::uint64_t alignment,
                                   std::uint64_t from) const {
  const std::scoped_lock lock(mutex_);
  return heap_.find(bytes, alignment, from);
}

void Memory::claim_in_heap(const Extent& extent, const Extent& contents) {
  std::unique_lock lock(mutex_);
  heap_.claim(extent);
  const std::uint64_t end = extent.offset + extent.bytes;
  const std::uint64_t used_end = std::min(heap_high_water_, end);
  heap_high_water_ = std::max(heap_high_water_, end);
  lock.unlock();
  if (contents.offset != extent.offset) {
    std::memmove(base() + extent.offset, base() + contents.offset, contents.bytes);
  }
  const std::uint64_t fresh = extent.offset + contents.bytes;
  if (used_end > fresh) std::memset(base() + fresh, 0, used_end - fresh);
}

std::uint64_t Memory::allocate_private(std::uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t claimed = std::max<std::uint64_t>(bytes, 1);
  // No type is aligned to more than its size.
  const std::uint64_t alignment =
      std::clamp<std::uint64_t>(std::bit_floor(bytes), kCacheLine, kPage);
  const Extent extent{private_.find(claimed, alignment), claimed};
  if (!fits(extent.offset, extent.bytes, mapping_.bytes().size())) {
    throw Error(
        Code::out_of_memory,
        fmt::format("cannot allocate {} bytes of private memory: a rank may have {} MiB here",
                    bytes, (mapping_.bytes().size() - private_start_) >> 20));
  }
  backing_.use({extent.offset - private_start_, extent.bytes});
  private_.claim(extent);
  return extent.offset;
}

void Memory::release(std::uint64_t offset, Backing::User user) {
  const std::scoped_lock lock(mutex_);
  if (offset < private_start_) {
    heap_.release(offset);
  } else {
    backing_.release({offset - private_start_, private_.release(offset).bytes}, user);
  }
}

void Memory::tidy(Time now) {
  if (now < next_sweep_.load(std::memory_order_relaxed)) return;
  const std::scoped_lock lock(mutex_);
  next_sweep_ = now + kSweepPeriod;
  backing_.sweep();
}

std::optional<Claim> Memory::allocation_around(const Extent& extent) const {
  const std::scoped_lock lock(mutex_);
  return (extent.offset <= heap_bytes_ ? heap_ : private_).claim_around(extent);
}

std::optional<std::uint64_t> Memory::locate(Bytes range, const char* argument) const {
  const std::uint64_t offset = offset_of(range.data());
  if (offset >= mapping_.bytes().size()) return std::nullopt;
  if (allocation_around({offset, range.size()})) return offset;
  throw Error(Code::invalid_argument,
              fmt::format("`{}` ({} bytes) runs past the end of its buffer, or was freed", argument,
                          range.size()));
}

bool Memory::is_symmetric(const void* address, std::size_t bytes) const {
  return offset_of(address) <= heap_bytes_ && allocation_around({offset_of(address), bytes});
}

std::uint64_t Memory::locate_symmetric(const void* address, std::size_t bytes,
                                       const char* argument) const {
  if (is_symmetric(address, bytes)) return offset_of(address);
  throw Error(
      Code::invalid_argument,
      fmt::format("`{}` ({} bytes at {}) is not inside one buffer of the symmetric heap, "
                  "which spans {} to {}",
                  argument, bytes, address, fmt::ptr(base()), fmt::ptr(base() + heap_bytes_)));
}

}  // namespace landfall
