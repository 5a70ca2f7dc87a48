#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

namespace landfall {

struct ControlGroup {
  std::filesystem::path folder;
  std::uint64_t id;  ///< Not 0, and the same for all processes in it, whatever their namespaces.
};

/// The groups that enclose this process: those of version 1 that have `controller`, or those of
/// version 2 if it is empty. `root` is where /proc and /sys are found.
std::vector<ControlGroup> control_groups(std::string_view controller,
                                         const std::filesystem::path& root);

struct CpuQuota {
  std::uint64_t group = 0;  ///< Its id, or 0 if no group sets one.
  double cpus = 0;
};

/// The tightest limit that an enclosing group sets on CPU time, as `docker run --cpus` does.
CpuQuota cpu_quota(const std::filesystem::path& root = "/");

/// The number after `key` at the start of a line, or the file's first if `key` is empty.
std::optional<std::uint64_t> read_number(const std::filesystem::path& file,
                                         std::string_view key = "");

}  // namespace landfall
