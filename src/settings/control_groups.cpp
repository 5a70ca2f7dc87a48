#include "settings/control_groups.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/hash.hpp"
#include "settings/units.hpp"

namespace landfall {

namespace fs = std::filesystem;

namespace {

/// Streams take the program's locale, in which a space may belong to a number.
bool read_plainly(std::istream& stream, auto& number) {
  stream.imbue(std::locale::classic());
  return !(stream >> number).fail();
}

}  // namespace

std::vector<ControlGroup> control_groups(std::string_view controller, const fs::path& root) {
  std::vector<ControlGroup> groups;
  const auto add = [&](const fs::path& folder) {
    struct stat status {};
    if (stat(folder.c_str(), &status) != 0) return;
    groups.push_back({folder, hash_of(status.st_dev, status.st_ino) | 1});
  };
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    const auto fields = split(line, ':');
    if (fields.size() < 3 || std::ranges::count(split(fields[1], ','), controller) == 0) continue;
    fs::path folder = root / "sys/fs/cgroup" / controller;
    add(folder);
    const fs::path path = line.substr(fields[2].data() - line.data());  // It may hold colons.
    for (const fs::path& part : path.relative_path()) add(folder /= part);
  }
  return groups;
}

CpuQuota cpu_quota(const fs::path& root) {
  CpuQuota tightest;
  // Both versions write something other than a positive number if there is no limit.
  const auto consider = [&](const ControlGroup& group, std::istream& times, std::istream& periods) {
    double time = 0;
    double period = 0;
    if (!read_plainly(times, time) || !read_plainly(periods, period) || time <= 0 || period <= 0)
      return;
    if (tightest.group == 0 || time / period < tightest.cpus) tightest = {group.id, time / period};
  };
  for (const ControlGroup& group : control_groups("", root)) {
    std::ifstream both(group.folder / "cpu.max");
    consider(group, both, both);
  }
  for (const ControlGroup& group : control_groups("cpu", root)) {
    std::ifstream time(group.folder / "cpu.cfs_quota_us");
    std::ifstream period(group.folder / "cpu.cfs_period_us");
    consider(group, time, period);
  }
  return tightest;
}

std::optional<std::uint64_t> read_number(const fs::path& file, std::string_view key) {
  std::ifstream stream(file);
  for (std::string line; std::getline(stream, line);) {
    if (!line.starts_with(key)) continue;
    std::istringstream rest(line.substr(key.size()));
    if (std::uint64_t number = 0; read_plainly(rest, number)) return number;
  }
  return std::nullopt;
}

}  // namespace landfall
