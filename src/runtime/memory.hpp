#pragma once

#include <mutex>

#include "base/mapping.hpp"
#include "base/time.hpp"
#include "runtime/arena.hpp"
#include "runtime/backing.hpp"

namespace landfall {

/// The memory that a rank shares with its engine: the symmetric heap, reserved at once, and above
/// it the private area, reserved as it is used. Any thread may call.
class Memory {
 public:
  Memory(std::uint64_t heap_bytes, std::uint64_t private_bytes);
  /// Takes the heap's pages from this offset on, so that no store to them can fail.
  void reserve_heap(std::uint64_t from);

  const Fd& file() const { return file_; }
  std::byte* base() const { return mapping_.bytes().data(); }
  std::uint64_t offset_of(const void* address) const {
    return reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(base());
  }

  std::uint64_t find_in_heap(std::uint64_t bytes, std::uint64_t alignment,
                             std::uint64_t from) const;
  /// Moves `contents`, which may overlap it, to its start, and zeroes the rest.
  void claim_in_heap(const Extent& extent, const Extent& contents = {});
  std::uint64_t allocate_private(std::uint64_t bytes);
  void release(std::uint64_t offset, Backing::User user = Backing::User::program);
  /// Call it after each step. Now and then it returns the pages that have lain unused.
  void tidy(Time now);

  /// The live allocation that holds all of `extent`.
  std::optional<Claim> allocation_around(const Extent& extent) const;
  /// Empty for other memory. Throws if the range is here but in no single live allocation.
  std::optional<std::uint64_t> locate(Bytes range, const char* argument) const;
  /// Throws unless the range is in a live symmetric allocation.
  std::uint64_t locate_symmetric(const void* address, std::size_t bytes,
                                 const char* argument) const;
  bool is_symmetric(const void* address, std::size_t bytes) const;

 private:
  std::uint64_t heap_bytes_;
  std::uint64_t private_start_;
  Fd file_;
  Mapping mapping_;
  mutable std::mutex mutex_;
  Arena heap_;
  std::uint64_t heap_high_water_ = 0;  ///< From here on it is still zero.
  Arena private_;
  Backing backing_;
  std::atomic<Time> next_sweep_{};
};

/// Private memory that the library itself needs for a while.
class Lease {
 public:
  Lease() = default;
  /// Takes nothing for 0 bytes.
  Lease(Memory& memory, std::uint64_t bytes)
      : memory_(bytes == 0 ? nullptr : &memory),
        offset_(bytes == 0 ? 0 : memory.allocate_private(bytes)) {}
  Lease(Lease&& other) noexcept
      : memory_(std::exchange(other.memory_, nullptr)), offset_(other.offset_) {}
  Lease& operator=(Lease other) noexcept {
    std::swap(memory_, other.memory_);
    std::swap(offset_, other.offset_);
    return *this;
  }
  ~Lease() {
    if (memory_ != nullptr) memory_->release(offset_, Backing::User::library);
  }

  explicit operator bool() const { return memory_ != nullptr; }
  std::uint64_t offset() const { return offset_; }

 private:
  Memory* memory_ = nullptr;
  std::uint64_t offset_ = 0;
};

}  // namespace landfall
