#pragma once

#include <map>
#include <memory_resource>

#include "heaps.hpp"
#include "shm/job_map.hpp"
#include "shm/node_memory.hpp"

namespace landfall::sim {

/// A rank's memory. Workspaces lie outside the heaps, so their offsets wrap.
class Memory final : public NodeMemory {
 public:
  /// How a call's buffers appear to the library. The judges see no difference.
  enum class Kind { symmetric, own, ordinary };

  Memory(const JobMap& job, const Heaps& heaps, int rank) : base_(heaps.of(rank)) {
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
  void free_workspace(std::uint64_t offset) override { free_.emplace(sizes_.at(offset), offset); }

  std::optional<std::uint64_t> locate(Bytes range, const char* /*argument*/) const override {
    if (kind == Kind::ordinary) return std::nullopt;
    return offset_of(range.data());
  }

  bool suits_lanes(const Extent& /*addresses*/, Use use,
                   const Traffic& /*traffic*/) const override {
    return use == Use::read ? lends_send : lends_receive;
  }

  Bytes view(int local, const Extent& extent) const override {
    const std::uintptr_t address = reinterpret_cast<std::uintptr_t>(bases_[local]) + extent.offset;
    return {reinterpret_cast<const std::byte*>(address), extent.bytes};
  }

  Kind kind = Kind::symmetric;
  // Whether lanes take each side of ordinary memory where it lies.
  bool lends_send = false;
  bool lends_receive = false;

 private:
  std::uint64_t offset_of(const void* address) const {
    return reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(base_);
  }

  std::byte* base_;
  std::vector<const std::byte*> bases_;
  std::pmr::monotonic_buffer_resource room_;
  std::map<std::uint64_t, std::uint64_t> sizes_;
  std::multimap<std::uint64_t, std::uint64_t> free_;
};

}  // namespace landfall::sim
