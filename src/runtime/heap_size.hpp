#pragma once

#include <span>

#include "runtime/census.hpp"
#include "shm/job_map.hpp"

namespace landfall {

/// The default heap is a multiple of this, and gets its pages in such steps.
inline constexpr std::uint64_t kHeapStep = 1 << 20;

struct HeapSize {
  std::uint64_t bytes;
  /// All of a heap that was asked for. Most of the default one is never used, and reserving and
  /// freeing it would take most of a start or a restart. See journal/restart.md.
  std::uint64_t reserved_at_start;
};

/// The largest heap that a rank asks for, or else the most that suits every machine. Throws if the
/// heaps do not fit.
HeapSize choose_heap_size(const Census& census, std::span<const Place> places,
                          std::span<const int> node_sizes);

}  // namespace landfall
