#pragma once

#include "base/mapping.hpp"

// Offsets count from the start of a rank's memory: its symmetric heap, then its private area.

namespace landfall {

/// The file begins with a page that neighbours hold on to. This keeps huge pages aligned.
inline constexpr std::uint64_t kMemoryStart = 2 << 20;
inline constexpr std::uint64_t kLargestPage = 64 << 10;

constexpr Extent in_file(const Extent& extent) {
  return {kMemoryStart + extent.offset, extent.bytes};
}

/// After a gap, so that the end of the heap is not also the start of a private block.
constexpr std::uint64_t private_start(std::uint64_t heap_bytes) {
  return round_up(heap_bytes + 1, kLargestPage);
}

inline Extent private_area(const Fd& file, std::uint64_t heap_bytes) {
  const std::uint64_t before = kMemoryStart + private_start(heap_bytes);
  return {private_start(heap_bytes), std::max(size_of_file(file), before) - before};
}

}  // namespace landfall
