#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/time.hpp"

namespace landfall {

// The parsers throw Error(Code::invalid_argument) that quotes the text and shows a good example.

/// "8192", "8k", "8 KiB", "8KB", "1.5G". Every multiple is a power of 1024.
std::uint64_t parse_size(std::string_view text);
/// "250us", "3 ms", "2s", "1min". A bare number is seconds.
Duration parse_duration(std::string_view text);
/// Such as "8KiB" or "1536MiB": exact, without a space, and accepted by parse_size.
std::string format_size(std::uint64_t bytes);

}  // namespace landfall
