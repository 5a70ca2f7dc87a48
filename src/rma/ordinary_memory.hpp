#pragma once

#include "shm/node.hpp"

// A lane's copies to and from the ordinary memory of a local rank, by address.
//
// They return false if a part was not copied. The job then ends with that rank's error, and the
// lane must confirm nothing more.

namespace landfall {

[[nodiscard]] bool read_ordinary(const Node& node, int local, std::uint64_t address,
                                 std::span<std::byte> into);
[[nodiscard]] bool write_ordinary(const Node& node, int local, std::uint64_t address, Bytes bytes);

// For blocks, which are larger.
[[nodiscard]] bool read_ordinary(const Node& node, int local, ProcessMemory::Stretches stretches);
[[nodiscard]] bool write_ordinary(const Node& node, int local, ProcessMemory::Stretches stretches);

}  // namespace landfall
