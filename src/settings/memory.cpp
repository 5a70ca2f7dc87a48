#include "settings/memory.hpp"

#include <algorithm>
#include <fstream>
#include <optional>
#include <sstream>

#include "landfall/error.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;

/// The number after `key` at the start of a line, or the file's first if `key` is empty.
std::optional<std::uint64_t> read_number(const fs::path& file, std::string_view key = "") {
  std::ifstream stream(file);
  for (std::string line; std::getline(stream, line);) {
    std::uint64_t number = 0;
    if (line.starts_with(key) && std::istringstream(line.substr(key.size())) >> number)
      return number;
  }
  return std::nullopt;
}

struct Hierarchy {
  const char* controller;
  const char* limit;
  const char* usage;
  const char* prefix;  ///< Of the keys in memory.stat that include the groups below.
};

constexpr Hierarchy kUnified{"", "memory.max", "memory.current", ""};
constexpr Hierarchy kLegacy{"memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_"};

std::uint64_t room_in(const fs::path& group, const Hierarchy& hierarchy) {
  const auto limit = read_number(group / hierarchy.limit);
  if (!limit) return UINT64_MAX;
  std::uint64_t used = read_number(group / hierarchy.usage).value_or(0);
  for (const char* cache : {"active_file ", "inactive_file "}) {
    const std::string key = std::string(hierarchy.prefix) + cache;
    used -= std::min(used, read_number(group / "memory.stat", key).value_or(0));
  }
  return *limit - std::min(*limit, used);
}

}  // namespace

std::uint64_t total_memory() {
  const auto kibibytes = read_number("/proc/meminfo", "MemTotal:");
  if (!kibibytes) throw Error(Code::startup, "cannot read /proc/meminfo");
  return *kibibytes * 1024;
}

std::uint64_t available_memory(const fs::path& root) {
  const auto kibibytes = read_number(root / "proc/meminfo", "MemAvailable:");
  std::uint64_t available = kibibytes ? *kibibytes * 1024 : UINT64_MAX;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const auto fields = split(line, ':');
    for (const Hierarchy& hierarchy : {kUnified, kLegacy}) {
      if (fields.size() != 3 || fields[1] != hierarchy.controller) continue;
      fs::path group = root / "sys/fs/cgroup" / hierarchy.controller;
      available = std::min(available, room_in(group, hierarchy));
      for (const fs::path& part : fs::path(fields[2]).relative_path()) {
        available = std::min(available, room_in(group /= part, hierarchy));
      }
    }
  }
  return available;
}

}  // namespace landfall
