#pragma once

#include <cstdint>
#include <filesystem>

namespace landfall {

/// The bytes that this process could still reserve: the machine's, or fewer under the limit of a
/// control group. `root` is where /proc and /sys are found.
std::uint64_t available_memory(const std::filesystem::path& root = "/");
/// The machine's memory, whoever uses it.
std::uint64_t total_memory();

}  // namespace landfall
