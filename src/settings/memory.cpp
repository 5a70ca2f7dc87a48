#include "settings/memory.hpp"

#include <algorithm>

#include "base/limit_hint.hpp"
#include "landfall/error.hpp"
#include "settings/control_groups.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;

struct Hierarchy {
  const char* controller;
  const char* limit;
  const char* usage;
  const char* prefix;  ///< Of the keys in memory.stat that include the groups below.
};

constexpr Hierarchy kUnified{"", "memory.max", "memory.current", ""};
constexpr Hierarchy kLegacy{"memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_"};

std::uint64_t room_in(const fs::path& group, const Hierarchy& hierarchy, std::uint64_t limit) {
  std::uint64_t used = read_number(group / hierarchy.usage).value_or(0);
  for (const char* cache : {"active_file ", "inactive_file "}) {
    const std::string key = std::string(hierarchy.prefix) + cache;
    used -= std::min(used, read_number(group / "memory.stat", key).value_or(0));
  }
  return limit - std::min(limit, used);
}

MemoryLimit machine_memory(const fs::path& root) {
  const auto total = read_number(root / "proc/meminfo", "MemTotal:");
  const auto available = read_number(root / "proc/meminfo", "MemAvailable:");
  if (!total) throw Error(Code::startup, "cannot read /proc/meminfo" + limit_hint(errno));
  return {0, *total * 1024, available.value_or(*total) * 1024};
}

}  // namespace

std::vector<MemoryLimit> memory_limits(const fs::path& root) {
  std::vector<MemoryLimit> limits = {machine_memory(root)};
  for (const Hierarchy& hierarchy : {kUnified, kLegacy}) {
    for (const ControlGroup& group : control_groups(hierarchy.controller, root)) {
      const auto limit = read_number(group.folder / hierarchy.limit);
      if (!limit || *limit >= limits.front().total) continue;
      limits.push_back({group.id, *limit, room_in(group.folder, hierarchy, *limit)});
    }
  }
  return limits;
}

std::uint64_t available_memory(const fs::path& root) {
  return std::ranges::min(memory_limits(root), {}, &MemoryLimit::available).available;
}

std::uint64_t total_memory() { return machine_memory("/").total; }

}  // namespace landfall
