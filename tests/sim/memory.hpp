#pragma once

#include <bitset>
#include <map>
#include <memory_resource>

#include "dice.hpp"
#include "heaps.hpp"
#include "shm/job_map.hpp"
#include "shm/node_memory.hpp"

namespace landfall::sim {

/// A rank's memory. Workspaces lie outside the heaps, so their offsets wrap.
class Memory final : public NodeMemory {
 public:
  /// How a call's buffers appear to the library. The judges see no difference.
  enum class Kind { symmetric, own, ordinary };

  Memory(const JobMap& job, const Heaps& heaps, int rank, RowMaps& row_maps)
      : base_(heaps.of(rank)), row_maps_(row_maps) {
    for (int each = 0; each < job.ranks; ++each) {
      if (job.places[each].node == job.places[rank].node) bases_.push_back(heaps.of(each));
    }
  }

  std::byte* at(const Extent& extent) const override { return base_ + extent.offset; }

  std::uint64_t allocate_private(std::uint64_t bytes) override {
    const std::uint64_t size = std::bit_ceil(bytes);
    if (auto reused = free_.extract(size)) return reused.mapped();
    const std::uint64_t offset = offset_of(room_.allocate(size, kCacheLine));
    sizes_[offset] = size;
    return offset;
  }
  void free_workspace(std::uint64_t offset) override {
    if (spoils_freed) std::ranges::fill_n(at({offset, 0}), sizes_.at(offset), std::byte{0xdd});
    free_.emplace(sizes_.at(offset), offset);
  }

  std::optional<std::uint64_t> locate(Bytes range, const char* /*argument*/) const override {
    if (kind == Kind::ordinary) return std::nullopt;
    return offset_of(range.data());
  }

  std::uint64_t room_for_copies() const override { return lending.has_room ? UINT64_MAX : 0; }
  bool is_faster_in_place(Borrower borrower, const Traffic& /*traffic*/) const override {
    return lending.is_faster[static_cast<int>(borrower)];
  }
  bool is_plain(const Extent& /*addresses*/, Use use) const override {
    return lending.is_plain[static_cast<int>(use)];
  }
  RowMaps* row_maps() const override { return &row_maps_; }
  std::uint64_t least_mapped_row() const override { return 16; }
  bool prepare_to_lend() override { return true; }

  Bytes view(int local, const Extent& extent) const override {
    const std::uintptr_t address = reinterpret_cast<std::uintptr_t>(bases_[local]) + extent.offset;
    return {reinterpret_cast<const std::byte*>(address), extent.bytes};
  }

  Kind kind = Kind::symmetric;
  bool spoils_freed = false;
  /// As it starts, nothing is lent.
  struct {
    bool has_room = true;
    std::bitset<4> is_faster;  ///< By Borrower.
    std::bitset<2> is_plain;   ///< By Use.
  } lending;

 private:
  std::uint64_t offset_of(const void* address) const {
    return reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(base_);
  }

  std::byte* base_;
  RowMaps& row_maps_;
  std::vector<const std::byte*> bases_;
  std::pmr::monotonic_buffer_resource room_;
  std::map<std::uint64_t, std::uint64_t> sizes_;
  std::multimap<std::uint64_t, std::uint64_t> free_;
};

/// In half of the calls the members differ in their kind of memory.
inline Memory::Kind memory_of(std::uint64_t call_seed, int rank) {
  return static_cast<Memory::Kind>(hash_of(call_seed, call_seed % 2 * rank) % 3);
}

}  // namespace landfall::sim
