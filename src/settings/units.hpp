#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/format.hpp"

namespace landfall {

// The parsers throw Error(Code::invalid_argument) that quotes the text and shows a good example.

/// "8192", "8k", "8 KiB", "8KB", "1.5G". Every multiple is a power of 1024.
std::uint64_t parse_size(std::string_view text);
/// "250us", "3 ms", "2s", "1min". A bare number is seconds.
Duration parse_duration(std::string_view text);
/// "1%" or "0.01", from 0 to 1.
double parse_share(std::string_view text);
/// "200Mbit", "10 Gbit/s", "1Gbps", "25MB/s" or "25MBps", as bits a second. A capital B alone
/// means bytes. Every multiple is a power of 1000.
std::uint64_t parse_rate(std::string_view text);
/// A whole number from `least` to `most`.
std::uint64_t parse_count(std::string_view text, std::uint64_t least, std::uint64_t most);
/// "on", "off", "1", "0", "true", "false", "yes" or "no".
bool parse_switch(std::string_view text);
/// "0-3,8", as sorted numbers without repeats.
std::vector<int> parse_cpus(std::string_view text);

/// The pieces between separators, without surrounding spaces.
std::vector<std::string_view> split(std::string_view text, char separator);

}  // namespace landfall
