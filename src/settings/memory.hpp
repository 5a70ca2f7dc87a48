#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace landfall {

/// Memory that processes draw on together: the machine's, or that of a control group.
struct MemoryLimit {
  std::uint64_t group;  ///< Tells a machine's control groups apart. 0: the machine itself.
  std::uint64_t total;
  std::uint64_t available;
};

/// The machine's, then that of each enclosing control group that has a lower one. `root` is where
/// /proc and /sys are found.
std::vector<MemoryLimit> memory_limits(const std::filesystem::path& root = "/");
/// The bytes that this process could still reserve.
std::uint64_t available_memory(const std::filesystem::path& root = "/");
/// The machine's memory, whoever uses it.
std::uint64_t total_memory();

}  // namespace landfall
