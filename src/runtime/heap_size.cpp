#include "runtime/heap_size.hpp"

#include <fmt/format.h>

#include "base/format.hpp"
#include "landfall/error.hpp"

namespace landfall {
namespace {

/// The program needs most of the memory for other things.
std::uint64_t default_heap_in(const MemoryPool& pool) {
  return std::min(pool.limit.total / 4, pool.limit.available / 2) / pool.ranks;
}

/// An engine maps the heaps of all its ranks, and each heap shares a file with a private area.
std::uint64_t default_heap_of(const Identity& identity, int local_ranks) {
  return std::min(identity.most_address_bytes / 2 / std::max(local_ranks, 2),
                  identity.most_file_bytes / 2);
}

void check_heaps_fit(const MemoryPool& pool, std::uint64_t heap_bytes,
                     std::span<const Place> places) {
  if (heap_bytes <= pool.limit.available / pool.ranks) return;
  const int node = places[pool.first_rank].node;
  throw Error(
      Code::startup,
      fmt::format(
          "rank {} on node {}: {} of {} {} not fit in {} {} MiB of free memory: lower --heap",
          pool.first_rank, node, pool.ranks == 1 ? "a heap" : fmt::format("{} heaps", pool.ranks),
          format_size(heap_bytes), pool.ranks == 1 ? "does" : "do",
          pool.limit.group == 0 ? "this machine's" : "its control group's",
          pool.limit.available >> 20),
      0, pool.first_rank, node);
}

}  // namespace

HeapSize choose_heap_size(const Census& census, std::span<const Place> places,
                          std::span<const int> node_sizes) {
  std::uint64_t asked = 0;
  std::uint64_t suits = kDefaultHeapBytes;
  for (std::size_t rank = 0; rank < places.size(); ++rank) {
    const Identity& identity = census.identities[rank];
    asked = std::max(asked, identity.heap_bytes);
    suits = std::min(suits, default_heap_of(identity, node_sizes[places[rank].node]));
  }
  for (const auto& [name, machine] : census.machines) {
    for (const auto& [group, pool] : machine.pools) suits = std::min(suits, default_heap_in(pool));
  }
  const std::uint64_t bytes =
      asked != 0 ? asked : std::max<std::uint64_t>(suits / kHeapStep, 1) * kHeapStep;
  for (const auto& [name, machine] : census.machines) {
    for (const auto& [group, pool] : machine.pools) check_heaps_fit(pool, bytes, places);
  }
  return {bytes, asked != 0 ? asked : kHeapStep};
}

}  // namespace landfall
