#pragma once

#include <cstdint>
#include <string_view>

namespace landfall {

/// A hash that changes when the program, or a library that it is linked with, is built anew. It is
/// of what runs, and not of the files, which may have been replaced since. What the system has
/// installed does not count, since it may differ between machines.
///
/// `command` has a zero after each word. A Python script among those counts too.
std::uint64_t hash_own_build(std::string_view command);

}  // namespace landfall
