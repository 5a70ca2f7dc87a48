#pragma once

#include "base/bytes.hpp"

namespace landfall {

/// The CRC32C that goes on from `crc`, with no inversion at either end.
std::uint32_t extend(std::uint32_t crc, Bytes bytes);
/// The same of a copy that it makes at `to`.
std::uint32_t copy_and_extend(std::uint32_t crc, std::byte* to, Bytes bytes);
/// Whether this processor does that in one pass.
bool copies_in_passing();

}  // namespace landfall
