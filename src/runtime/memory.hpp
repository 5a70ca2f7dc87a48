#pragma once

#include <mutex>

#include "base/mapping.hpp"
#include "base/time.hpp"
#include "runtime/arena.hpp"
#include "runtime/backing.hpp"
#include "shm/node_memory.hpp"

namespace landfall {

/// The memory that a rank shares with its node: the symmetric heap, reserved at once, and above
/// it the private area, reserved as it is used. Any thread may call.
class Memory final : public NodeMemory {
 public:
  Memory(std::uint64_t heap_bytes, std::uint64_t private_bytes);
  /// Takes the heap's pages from this offset on, so that no store to them can fail.
  void reserve_heap(std::uint64_t from);

  const Fd& file() const { return file_; }
  std::byte* base() const override { return mapping_.bytes().data(); }
  std::uint64_t offset_of(const void* address) const {
    return reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(base());
  }

  std::uint64_t find_in_heap(std::uint64_t bytes, std::uint64_t alignment,
                             std::uint64_t from) const;
  /// Moves `contents`, which may overlap it, to its start, and zeroes the rest.
  void claim_in_heap(const Extent& extent, const Extent& contents = {});
  std::uint64_t allocate_private(std::uint64_t bytes) override;
  void end_lease(std::uint64_t offset) override { release(offset, Backing::User::library); }
  void release(std::uint64_t offset, Backing::User user = Backing::User::program);
  /// Call it after each step. Now and then it returns the pages that have lain unused.
  void tidy(Time now);

  /// The live allocation that holds all of `extent`.
  std::optional<Claim> allocation_around(const Extent& extent) const;
  /// Empty for other memory. Throws if the range is here but in no single live allocation.
  std::optional<std::uint64_t> locate(Bytes range, const char* argument) const override;
  /// Throws unless the range is in a live symmetric allocation.
  std::uint64_t locate_symmetric(const void* address, std::size_t bytes,
                                 const char* argument) const;
  bool is_symmetric(const void* address, std::size_t bytes) const;

  /// Call for each local rank in turn, this one included, before any view().
  void add_neighbour(const Fd& file) { neighbours_.emplace_back(file, PROT_READ); }
  Bytes view(int local, const Extent& extent) const override {
    const Bytes all = neighbours_[local].bytes();
    return fits(extent.offset, extent.bytes, all.size()) ? all.subspan(extent.offset, extent.bytes)
                                                         : Bytes();
  }

 private:
  std::uint64_t heap_bytes_;
  std::uint64_t private_start_;
  Fd file_;
  Mapping mapping_;
  std::vector<Mapping> neighbours_;
  mutable std::mutex mutex_;
  Arena heap_;
  std::uint64_t heap_high_water_ = 0;  ///< From here on it is still zero.
  Arena private_;
  Backing backing_;
  std::atomic<Time> next_sweep_{};
};

}  // namespace landfall
