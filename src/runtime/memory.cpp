#include "runtime/memory.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "settings/memory.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

constexpr std::uint64_t kPage = 4096;
constexpr std::uint64_t kSlice = 2 << 20;
/// Smaller reservations are not worth a look at the machine's memory.
constexpr std::uint64_t kLargeReservation = 16 << 20;

}  // namespace

Memory::Memory(std::uint64_t heap_bytes, std::uint64_t private_bytes)
    : heap_bytes_(heap_bytes),
      file_(make_memory_file("landfall-heap", heap_bytes + kPage + private_bytes)),
      mapping_(file_),
      heap_(0, heap_bytes),
      private_(heap_bytes + kPage, heap_bytes + kPage + private_bytes) {
  reserve({0, heap_bytes}, Code::startup);
}

void Memory::reserve(const Extent& extent, Code code) {
  // In slices, since a signal undoes the whole of a call.
  for (std::uint64_t done = 0; done < extent.bytes; done += kSlice) {
    // Linux would sooner kill a process than refuse, so ask, and again as other ranks take theirs.
    const std::uint64_t left = extent.bytes - done;
    if (done % kLargeReservation == 0 && left >= kLargeReservation && left > available_memory()) {
      const std::uint64_t free_bytes = done + available_memory();
      fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                static_cast<off_t>(extent.offset), static_cast<off_t>(done));
      throw Error(code, fmt::format("cannot reserve {}: the machine has only {} MiB free",
                                    format_size(extent.bytes), free_bytes >> 20));
    }
    const auto offset = static_cast<off_t>(extent.offset + done);
    const auto bytes = static_cast<off_t>(std::min(kSlice, left));
    checked(TEMP_FAILURE_RETRY(fallocate(file_.get(), 0, offset, bytes)), "reserve memory", code);
  }
}

std::uint64_t Memory::find_in_heap(std::uint64_t bytes, std::uint64_t alignment,
                                   std::uint64_t from) const {
  const std::scoped_lock lock(mutex_);
  return heap_.find(bytes, alignment, from);
}

void Memory::claim_in_heap(const Extent& extent) {
  std::unique_lock lock(mutex_);
  const std::uint64_t used_end = std::min(heap_.high_water(), extent.offset + extent.bytes);
  heap_.claim(extent);
  lock.unlock();
  if (used_end > extent.offset) std::memset(base() + extent.offset, 0, used_end - extent.offset);
}

std::uint64_t Memory::allocate_private(std::uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t claimed = std::max<std::uint64_t>(bytes, 1);
  // No type is aligned to more than its size.
  const std::uint64_t alignment =
      std::clamp<std::uint64_t>(std::bit_floor(bytes), kCacheLine, kPage);
  const Extent extent{private_.find(claimed, alignment), claimed};
  if (!private_.holds(extent)) {
    throw Error(
        Code::out_of_memory,
        fmt::format("cannot allocate {} bytes of private memory: a rank may have {} MiB here",
                    bytes, (mapping_.bytes().size() - heap_bytes_) >> 20));
  }
  const std::uint64_t reserved = private_.high_water();
  const std::uint64_t end = extent.offset + extent.bytes;
  if (end > reserved) reserve({reserved, end - reserved}, Code::out_of_memory);
  private_.claim(extent);
  return extent.offset;
}

void Memory::release(std::uint64_t offset) {
  const std::scoped_lock lock(mutex_);
  (offset < heap_bytes_ ? heap_ : private_).release(offset);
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
