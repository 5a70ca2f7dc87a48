#pragma once

#include "base/bytes.hpp"

namespace landfall {

/// Extends `crc` by the CRC32C of `head` and then of `payload`. Neither end is inverted.
std::uint32_t extend_crc(std::uint32_t crc, Bytes head, Bytes payload = {});

}  // namespace landfall
