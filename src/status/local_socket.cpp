#include "status/local_socket.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <fstream>

#include "base/user_socket.hpp"

namespace landfall {
namespace {

constexpr std::string_view kPrefix = "landfall-status-";
constexpr std::size_t kDigits = 16;
constexpr std::size_t kNameLength = kPrefix.size() + kDigits + 1 + kDigits;
constexpr int kType = SOCK_STREAM | SOCK_NONBLOCK;

}  // namespace

Fd listen_for_status(const JobKey& key) {
  // Every user sees the name, so it must not give the key away.
  std::uint64_t job = 0;
  crypto_shorthash(reinterpret_cast<unsigned char*>(&job),
                   reinterpret_cast<const unsigned char*>(kPrefix.data()), kPrefix.size(),
                   reinterpret_cast<const unsigned char*>(&key));
  // Another user could take a name that follows from those of the job's other engines.
  std::uint64_t own = 0;
  randombytes_buf(&own, sizeof own);
  return listen_locally(LocalName(fmt::format("{}{:016x}-{:016x}", kPrefix, job, own)), kType);
}

std::map<std::string, std::vector<std::string>> list_status_sockets() {
  std::ifstream table("/proc/net/unix");
  checked(table ? 0 : -1, "read /proc/net/unix");
  std::map<std::string, std::vector<std::string>> jobs;
  for (std::string line; std::getline(table, line);) {
    const std::string name = line.substr(line.rfind('@') + 1);
    if (!name.starts_with(kPrefix) || name.size() != kNameLength) continue;
    // Each connection has its listener's name too.
    std::vector<std::string>& names = jobs[name.substr(kPrefix.size(), kDigits)];
    if (std::ranges::count(names, name) == 0) names.push_back(name);
  }
  return jobs;
}

Fd connect_for_status(const std::string& name) { return connect_locally(LocalName(name), kType); }

}  // namespace landfall
