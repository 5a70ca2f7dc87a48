#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace landfall::bench {

/// Fills a block of any size with the words key, key + 1, ..., so that a block that is stale,
/// torn, shifted or somebody else's differs from the one expected.
void stamp(std::span<std::byte> block, std::uint64_t key);

/// Whether every byte is what stamp() writes for `key`.
bool is_stamped(std::span<const std::byte> block, std::uint64_t key);

}  // namespace landfall::bench
